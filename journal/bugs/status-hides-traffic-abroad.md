# Status showed no traffic abroad while most went there

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With `max_abroad_share = 0` and a crowded home cell, two thirds of the requests went straight abroad, and status said 0%.

**Cause.** The gateway counted the region that the plan names, before it passed over a crowded cell.

**Fix.** It counts as it sends the first attempt.

**Test.** `Flows.CountTheRegionFirstTriedAndNotThePlans`.
