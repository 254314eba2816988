# A floor stays stranded after a heal (open)

**Found by** an independent, model-run check of fixes to caps, on real processes.

**How it showed.** A standby was cut off with all hosts. The owner restarted, then all coordinators did, and then the owner was stopped. After the heal, half of the cap stayed stranded, and 8 to 23% of requests were refused.

**Cause,** from reading. The new planner has no rolls, and the restarted owner knows none of its predecessor's hosts. So nobody knows which sessions can spend the floor, and hosts that leave free none of it.

**Why it is open.** We considered freeing the floor of a closed owner once its heirs have revoked its wills. That can overspend: a successor may have started behind the partition, and have taken the floor from the lodgers (rule 16).
A sound fix must show that no host is missing, which only the census knows. It was not built.

**Test,** expected to fail: `KnownBugOfHeirs.AFloorStays*`.
