# Without the store, a floor was lost when its hosts moved

**Found by** an independent, model-run check of random seeds.

**How it showed.** The store was down, and the working matcher restarted. When the planner restarted 12 s later, every request was refused until the store was back.

**Cause.** The hosts had moved to the standby, for which no floor was stored. It got only a lease.

**Fix.** After 3 s without the store, the planner grants a floor from what is stored for the region's matchers that can use under half of theirs.
A new planner counts such a matcher's stored floor for one of the region that it has not heard.

**Cost.** If two matchers of a region are silent through a takeover, retiring one frees nothing until the other is heard or retired.

**Tests.** `Heirs.AFloorFollowsItsHostsWithoutTheStore*`, `LeaseRules.AFloorThatWasLent*`.
