# Allowance stayed with a drained host while a slow one rested

**Found by** tracing the real runs of [a class's drain](draining-the-funded-class-refuses.md), in the hosts' ledgers.

**How it showed.** A quarter of a cell's allowance stayed with its drained host. One host of the other pool was at its most, and the other had nothing.

**Cause.** A stall had made that one seem slow, which lasts half a minute. What a pool could not spend went only to other pools' fit hosts.

**Fix.** What those cannot take goes to the slow ones.

**Test.** `FormCrew.CallsOnAnotherPoolsSlowHostsLast`.
