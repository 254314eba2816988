# A drained matcher lost its work before its hosts

**Found by** porting a test of cells to leases.

**How it showed.** Under a cap, draining the cell that had a region's working matcher idled the region for 5 to 7 s, though half of its hosts belonged to another cell.

**Cause.** There were two. The planner counted no host of a matcher whose label was drained, which was right only while hosts kept to their cells. With that mended, a simulated fleet of one region
still refused every request for 1.4 s, 273 in all. The matcher left the list at once and gateways dropped it, but under a cap its hosts take 1 to 3 s to move.

**Fix.** The planner counts hosts by their own drains. A drained matcher stays listed while it feeds a host.

**Tests.** `ListedCells.OneThatIsDrainedTakesItsHostsOutAndNoOthers`, `ListedCells.ALoneRegionServesWhileItsHostsLeaveDrainedMatchers`.
