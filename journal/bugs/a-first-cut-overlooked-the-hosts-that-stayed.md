# A first cut overlooked the hosts that stayed with a silent matcher

**Found by** running the deleted fault tests of cells against leases.

**How it showed.** A matcher was cut off with four of its eight hosts, and the budget was then first cut, to 6 lanes. The simulated fleet went on spending 7.3.

**Cause.** Coordinators ceased to miss a matcher once half of its hosts had moved. They also counted a missed one's hosts at the newest host budget, which those may not have heard of.

**Fix.** A matcher is missed while any of its hosts is. It counts for just those, and for no less than the allowance that they last had.
Coordinators that have restarted since know of no such matcher, and that case is still open.

**Tests.** `SilentPart.AFirstCutIsMadeUpForByJustTheHostsThatStayedWithIt`, `SilentPart.ThoseCountByTheHostBudgetThatTheyHave`, `KnownBugOfFirstCuts.*`.
