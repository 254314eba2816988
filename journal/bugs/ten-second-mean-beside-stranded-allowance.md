# A region's ten-second mean passes 1.01 beside stranded allowance (open; no fix is possible)

- **Found by** the developers: see [the causes of refusals](../causes-of-refusals.md#the-ten-second-mean).
- **Shows as** 1.029, simulated, when half of a region with a divided budget dies and its neighbour takes the baselines. No second passes 1.05.
- **Why no fix is possible.** Hosts that are lost with their matchers cannot be told from ones that are cut off and still spend, so their allowance cannot be given to others.
  If the baselines that then have nowhere else to go need over 1.01 of the neighbour's budget for ten seconds, it must either pass the mean or refuse below its hard limit. We keep the promise about baselines.
- **What the test's run holds.** For the twelve seconds of the fault, every live host is at its hard limit, no depth runs after the first second, and about 6% of requests are refused.
  So it is an overload of all that can be reached, and holding the mean would refuse 3.5% of the neighbour's capacity more.
- **Buying less depth beforehand does not help.** Ten seconds of which 9.5 are at the hard limit stay under 1.01 only if the other half second spends a third of the budget.
- **Test,** expected to fail: `KnownBug.ARegionBesideStrandedAllowancePassesItsTenSecondMean`.
