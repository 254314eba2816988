# The forecast of a drain ignored products' deadlines

**Found by** an independent, model-run check of clients' records.

**How it showed.** Two regions were 60 ms apart, and `ads` had 50 ms. `tariff drain b` exited with 0 and no warning, and all of b's requests for `ads` were refused.

**Cause.** The forecast took the regions in reach by the fleet's deadline, and pooled all products.

**Fix.** For each product that has requests in a region, it compares those of at most that deadline with the hosts that it can reach.

**Tests.** `ShortfallTest.CountsOnlyTheHostsThatAProductsDeadlineReaches`.
