# Under a cap, a restarted host needed a planner

**Found by** the project's own fault tests, when leases replaced the ledger. An independent, model-run check of leases showed it on real processes.

**How it showed.** The coordinators stopped, and six hosts were restarted one by one. Every request was then refused until a planner was back. Release 0.3.0 went on serving.

**Cause.** A session belonged to one process, and only a planner admits a new one.

**Fix.** A host keeps its session in a locked file in the machine's memory, and its next process resumes it. A host that is stopped while there is no planner leaves it there too. That run now refuses 0 of 1,510.
[The design](../floors-without-a-planner.md#restarted-hosts) shows why a rebooted or new machine still needs a planner.

**Cost.** Under a cap, a host writes one page of `tmpfs` a few times a second. A restarted host whose matcher has gone waits 0.4 s before it joins another.

**Tests.** `Leasing.WithoutAPlannerAFloorFollows*`, `Heirs.EveryRouterAndHost*`, `SessionFiles.*`.
