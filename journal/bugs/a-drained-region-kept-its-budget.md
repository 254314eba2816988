# A drained region or cell kept its part of a divided budget

**Found by** an independent, model-run check of budgets.

**How it showed.** After `tariff drain west`, its hosts held a quarter of the budget for good, while the other region refused 8% of baselines.

**Cause.** The planner took allowance only from hosts that were drained by their own names. The rest kept a pool's minimum.

**Fix.** A host is drained by its cell's or its region's name too.

**Test.** `AbleHosts.ADrainedRegionOrCellKeepsNothingAndGetsItsPartBack`.
