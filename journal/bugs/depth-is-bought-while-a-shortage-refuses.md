# Depth is bought while a shortage of processor time refuses baselines

- **Found by** an independent, model-run review of the checker, which did not judge optional work in seconds under pressure.
- **How it showed.** 60 simulated hosts on one machine got 3,000 requests a second, on four seeds. In seconds that refused in every tenth, optional work
  took 45-56% of the lane time on 0.5 or 0.6 cores, 8-46% on 0.4 and 3-10% on 0.3. The limit elsewhere is 2%.
- **Cause.** Not traced.
- **Fix.** None was tried. The checker now has the target `optional_share_under_pressure`.
- **Test.** `KnownBug.DepthIsBoughtWhileAShortage*`, expected to fail.
