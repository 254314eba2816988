# Explorers were cut by the price, so an underrated depth was never learned

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** Under a price floor of 0.2, none of 5,998 answers was at a depth worth 2.2 that the policy underrated, while status said that 10%
explored.

**Cause.** An explorer bid the gain that was to be corrected, or a fifth of the noise. By reading, supplied estimates could also keep a depth from
ever being explored, if its scorers had outcomes from other depths.

**Fix.** Once eight explorers of a depth have been cut, the next bid twice the price, and up to 64 times while the cuts go on. Such bids buy at most
as large a share of the lane time as explores of the requests. Raising every bid was tried first, and took a simulated fleet under a tight budget
from over 0.90 of the optimum to 0.83. Held-out and judged requests clear floors too. Depths under trusted estimates are explored slowly, once there
are 500 outcomes for each.

**Tests.** `Experiments.ExplorersThatAreCutOutbidThePriceWithinTheirShareOfLaneTime`, `Experiments.ExplorersAndTheHoldoutClearAFloor`,
`Learner.ExploresADepthThatTheEstimatesRuleOut`.
