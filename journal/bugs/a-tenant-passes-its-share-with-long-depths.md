# A tenant passes its share where a depth takes much of the deadline

**Found by** an independent, model-run check of the fixes to hosts.

**How it showed.** With a depth of 110 ms and far higher values than the others', a tenant with a share of 0.2 took 0.39 to 0.60 of the allowance on
real processes, and 0.58 in the simulator. With 30 ms it takes 0.21 there. Nothing was refused.

**Cause.** By reading: a tenant may take whatever the others leave of 0.8 of the cell. Such lanes fill only to about 0.7, so the price stays at the
tenant's level, and the others seem to want nothing.

**Fix.** For each answered request, the matcher notes what its best depth would take beyond its match. A tenant's depth may borrow only what the others would leave with that too.
Its baselines borrow as before, so nothing more is refused. The other matcher of a shard states only what its requests took, so a tenant can still outbid requests that come only through that one.

Two other ways were not built. A plain ceiling on depth would leave lanes idle beside a few requests of others, which the manual lets a tenant use.
Lending only while the price is at its floor would swing, since the tenant's own depth raises that price.

**Tests.** `Shares.HoldWhereADepthTakesMuchOfTheDeadline`, `TenantShares.WhatTheOthersWouldBuy*`.
