# The upgrade from 0.1.0 left a divided budget with the old cells

**Found by** an independent, model-run check of the operator's tools, on real processes.

**How it showed.** The old planner had put 2.7 of 3 lanes in the cell that was upgraded last. Once all gateways were new, 363 of 645 requests were refused, at a load of a fifth of the budget.

**Cause.** Old and new nodes refused each other. So the old cell was silent to the planner, and a silent cell keeps its allowance.

**Fix.** A coordinator waits for a router's hello, and answers a matcher of 0.1.0 in its own protocol (`net/former_matcher`). Only versions go down, and only reports come up.
Such a cell confirms a fall by the word of all its hosts, which means the same in both releases. It gets no read, and no beat that it could take for a witness's.
It could never confirm a restore, so it is not told of one, and is silent from then on.

The planner cannot know which half of the cells the gateways will need next. So while it hears an old matcher, it shares the region's allowance among the cells by their lanes.
Cells of one mix already have that.

**Result.** The same upgrade, on real processes of both releases, refused none of 2,855 requests in its five steps (one run).

**Cost.** Until the last cell is upgraded, less of the budget may be on the best class. A coordinator's hello to a router comes half a round trip later.
An old pool with a silent host keeps what it has.

**Tests.** `FormerMatcherTest.*` and `Planner.SharesARegionsBudgetEvenly*`. CI has no programs of 0.1.0, so the first plays the matcher's frames.
