# A collapse at the start shed depth for twenty seconds

- **Found by** the seconds of a real `herding` run on eight cores. They got about 0.96 of the optimum until the twentieth, and 0.995 from then on.
- **Cause.** That fleet starts at full load, and overruns its machine for a second. After such a collapse, a gateway sheds depth at any delay above the usual one. It learned the usual delay only outside a collapse,
  so that was still 0, and the ordinary delay kept it wary for the longest time allowed.
- **Fix.** Until it has had 100 intervals, the usual delay is their plain mean, and calm intervals count even after a collapse.
- **Gain.** One pair of real runs of 20 s gave 0.984 for 0.972, and depth was back after 6 s. A later run of 28 s gave 0.992.
  But the fleet needs over seven of the eight cores. In four runs in which the busy machine made each request about a tenth dearer, it got 0.15 to 0.77 and refused 4 to 15%.
- **What stays.** The collapse itself, which refused 170 to 1,030 requests in each of the other runs.
- **Test.** `UnderDelay.DepthSoonReturnsAfterACollapseAtTheStart`.
