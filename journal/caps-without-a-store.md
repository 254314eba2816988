# A cap whose start cannot be stored

**The problem.** A timed cap begins with a version. While the store was full or stopped, or the planner heard no router, the fleet ran past a cap that it had acknowledged hours before: 1.12 lanes under 0.6.

**The choice.** The planner stores the start 3 s early. If that has not been released 1.5 s later, each coordinator divides the cap by the lanes of the working hosts, and states that *ceiling* in its beats.
Relays and matchers pass it on, and a host takes it as a lower host budget. It needs no planner and no lease, only [the time of day](time-of-day.md). It ends with the cap, or as the version arrives.
On real processes with a full etcd, the fleet spent 0.60 under 0.6.

**What it gives up.** Every host gets the same share, whatever its region's demand, so this serves less worth than leases would. A region that hears no coordinator gets no ceiling, and the others do not make up for it.

**What lost.**

| option | why not |
| --- | --- |
| Lease a fleet from the moment that a cap is stored, and withhold from the start. | A cap for next week would bring the outages of leasing without a planner to this week. Not built. |
| Each host reads its own clock. | One wrong clock would begin a cap, and a host does not know how many others run. Not built. |
| Let a planner that hears no router store the start. | Built and run. It could grant no lease, so the fleet spent 0 lanes and refused every request. |
