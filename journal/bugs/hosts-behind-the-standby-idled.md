# Hosts that only the standby reached idled while baselines were refused

**Found by** an independent, model-run check of clients' records.

**How it showed.** After a cut between a cell's two racks, 34% of the baselines were refused while half of the hosts idled.

**Cause.** A gateway used one matcher of a cell, and took the other to have the same hosts.

**Fix.** Each matcher tells gateways which hosts it has no link to. If each has hosts that the other lacks, the gateway divides the cell's work between
them. If only the second has, it gets what the first has no room for.

**Test.** `IdleHosts.ThoseThatOnlyTheStandbyReachesGetWork`.
