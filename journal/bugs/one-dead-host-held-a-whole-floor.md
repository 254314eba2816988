# One dead host held a whole floor

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** A standby died with one of eight hosts. After a rolling restart of the others, 98% of requests were refused for 15 minutes.

**Cause.** The dead host's will could not be revoked. Once the others had left, the matcher took it for a majority, and left its whole floor to the heir.
But an heir goes by the lanes that the will states, which were still eight.

**Fix.** The matcher goes by the fewest lanes of any will that its absent hosts may keep. It costs nothing.

**Not changed.** New hosts get no escrow while that will stands, so they need a planner to change matcher. Otherwise the silent host could bring a restarted matcher an escrow that does not count them.

**Test.** `Heirs.OneDeadHost*`.
