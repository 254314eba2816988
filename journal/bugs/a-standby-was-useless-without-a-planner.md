# Under a cap, a standby was useless without a planner

**Found by** the project's own fault tests. Independent, model-run checks of leases and of random seeds showed it on real processes.

**How it showed.** With the coordinators paused, the working matcher's death had every request refused. If they restarted instead, that lasted 7 s. If only the planner died, it lasted for the takeover.
Hosts that had left their matcher just before the planner died were lost in the same way.

**Cause.** Only a planner could move a floor or admit a host.

**Fix.** Escrows name heirs, which lend a lost matcher's floor to its hosts ([the design](../floors-without-a-planner.md#lost-matchers)). The first run now refuses 3 requests.

**Cost.** See [the design](../floors-without-a-planner.md#what-it-costs).

**Tests.** `Heirs.*`, `*NoHeirLendsWhatAnotherDoes*` and `model/heirs.pml`.
