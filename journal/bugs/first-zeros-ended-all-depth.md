# The first hundred zeros ended all depth

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** With clicks at 1% and 2%, and none among the first 150 outcomes, a model with no gain was stored. 21,000 outcomes later nothing
got depth and nothing explored. A planner that restarts begins with no outcomes too.

**Cause.** Outcomes without a click look noiseless, so the held-out test was sure of itself. Then 30 outcomes counted as enough for a depth, whatever
their noise.

**Fix.** A fit waits for ten events, or 10,000 outcomes. The held-out test assumes at least the noise of all rows. A depth is explored until the
usual gain would be four standard errors, which takes from 30 to 2,000 outcomes, so noisy fleets explore for longer, within `explore_share`. The
noise now comes from all rows and is checked to be finite, since a `least_gain` that was no number would have made gateways drop all guidance.

**Tests.** `RareEvents.AFewHundredOutcomesNeverEndDepth`, `RareEvents.ADepthThatWasJudgedBeforeItsFirstClickIsExploredAgain`.
