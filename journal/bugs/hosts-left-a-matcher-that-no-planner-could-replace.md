# Hosts left a matcher that no planner could replace

**Found by** an independent, model-run check in the simulator, and by the fault tests of divided budgets when run without cells.

**How it showed.** Under a cap, the coordinators died, and a second later a matcher paused for 0.3 s. Its region refused 2,981 requests, to the end of the run. Hosts that woke from a pause of their own were lost in the same way.

**Cause.** A session is never resumed, and only a planner admits a new one. The standby invited hosts for 1.2 s after its last grant. A host that had lost all its links went to whichever matcher answered first.

**Fix.** A host that doubts its matcher asks the others. Each sends a holding at once, and invites it only after the grant. A host that was out of touch with all of them gives its own 0.1 s more. That run now refuses 29.

**Later.** The planner could still die between that grant and the admission, until [hosts brought their floor along](a-standby-was-useless-without-a-planner.md).

**Tests.** `Subleases.HostsDoNotLeave*`, `Subleases.HostsThatWereAway*`.
