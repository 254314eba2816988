# Partial figures looked whole

**Found by** an independent, model-run check of 0.3.0 on real processes.

**How it showed.** Beside a silent cell or gateway, the page's headline said `≥`, and its caption gave lanes, the share refused and the p99 as the fleet's. The tables and the
pictures had no mark.

**Cause.** Each figure was marked by itself, and only the headlines had been.

**Fix.** Every sum is marked, and every share, quantile and picture says whom it leaves out. Status counts silent matchers, since the depths come from them.

**Tests.** `HealthTest.EverySum*`, `test_a_lost_region_shows_in_each_caption_that_leaves_it_out`.
