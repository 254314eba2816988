# Depth is bought while a shortage of processor time refuses baselines

- **Found by** an independent, model-run review of the checker, which did not judge optional work in seconds under pressure.
- **How it showed.** 60 simulated hosts on one machine got 3,000 requests a second, on four seeds. In seconds that refused in every tenth, optional work
  took 45-56% of the lane time on 0.5 or 0.6 cores, 8-46% on 0.4 and 3-10% on 0.3. The limit elsewhere is 2%.
- **Cause.** There are two. Once the queues had gone, a third of the depth came back within a quarter of a second, which brought the next collapse, about
  once a second. And at the onset, depth goes only after 0.3 s, since three intervals of replies must show the delay.
- **Fix.** The first is mended: after a collapse, depth returns over 8 s until the delay is as usual, and then as fast as before. From the second second of a
  squeeze on, the mean of six simulated seeds refused 443, 217 and 67 of 21,000 on 0.45, 0.5 and 0.6 cores, where it was 3,149, 2,558 and 503. About as much lane time was spent.
- **Tried** for the onset, and not kept: taking all depth at the first long interval. The first second still had 22 to 60% of optional work on 0.45 to 0.65 cores, and
  every long stall would cost depth. Until its first 0.1 s has passed, a shortage looks like a stall, so that part stays open.
- **Test.** `UnderDelay.DepthCreepsBackWhileAShortageLastsAndReturnsOnceItEnds`. For the onset, `KnownBug.DepthIsBoughtWhileAShortage*`, expected to fail.
