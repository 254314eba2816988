# A region's ten-second mean passes 1.01 beside stranded allowance (open; no fix is possible)

- **Found by** the developers: see [the causes of refusals](../causes-of-refusals.md#the-ten-second-mean).
- **Shows as** 1.029, simulated, when half of a region with a divided budget dies and its neighbour takes the baselines. No second passes 1.05.
- **Why no fix is possible.** Hosts that are lost with their matchers cannot be told from ones that are cut off and still spend, so their allowance cannot be given to others.
  If the baselines that then have nowhere else to go need over 1.01 of the neighbour's budget for ten seconds, it must either pass the mean or refuse below its hard limit. We keep the promise about baselines.
- **Test,** expected to fail: `KnownBug.ARegionBesideStrandedAllowancePassesItsTenSecondMean`.
