# A tenant passes its share where a depth takes much of the deadline (open)

**Found by** an independent, model-run check of the fixes to hosts.

**How it showed.** With a depth of 110 ms and far higher values than the others', a tenant with a share of 0.2 took 0.39 to 0.60 of the allowance on
real processes, and 0.58 in the simulator. With 30 ms it takes 0.21 there. Nothing was refused.

**Cause.** By reading: a tenant may take whatever the others leave of 0.8 of the cell. Such lanes fill only to about 0.7, so the price stays at the
tenant's level, and the others seem to want nothing.

**Fix.** None was tried. Shares would have to know what the others would buy at a lower price.

**Tests.** `KnownBug.ATenantPassesItsShare*` is expected to fail.
