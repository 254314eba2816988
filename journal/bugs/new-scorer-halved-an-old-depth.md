# A new scorer halved the delivery of an old depth

**Found by** an independent, model-run check of rankers.

**How it showed.** After a scorer that no ranker had was added to the policy, half of the requests missed a depth that half of the hosts had.

**Cause.** The matcher asked only the least busy host, and the least busy one that had every depth.

**Fix.** If the least busy host lacks a depth, it also asks the least busy one for each other set of depths.

**Tests.** `PricedMarket.FindsTheHostThatHasADepthThoughEveryHostLacksSome`.
