# A third of a region that paused held most of its cap

**Found by** the project's runs on many machines. An independent, model-run check of leases showed it on real processes.

**How it showed.** The planner, the working matcher and 4 of 12 hosts paused. Most requests were refused for 7 s.

**Cause.** A matcher could put its whole lease on the hosts that it had left, so those four counted for 4 of the cap's 5 lanes until the lease ended. The hosts that had moved
counted for 2.6 s from when the planner heard of them, and not from when they had left.

**Fix.** The spread limits a lease as it does a floor, and hosts say when they left. Matchers and rolls state that they keep to this, since those of 0.4.0 do not.
A new planner's first roll also lowered every spread to 0 for a moment, and no longer does.

In the simulator nothing is refused from 3.5 s on. The region still serves little until then. The run on real processes could be repeated only on a starved machine, where it still failed.

**Cost.** A matcher that loses over a tenth of its hosts needs a planner to go on lending all of its lease after 2 s.

**Test.** `Heirs.AThirdOfTheHostsPause*`.
