# Stalls were called a failure of the ranker

All figures are simulated.

- **Found by** random faults, in seed 520267.
- **How it showed.** One or two sound requests were refused with `RANKER_FAILED` while machines stalled.
- **Cause.** The gateway's time ran out while three hosts held the request. The caller still had 32 ms, which is more than a pulse, and so took the three for casualties.
- **Fix.** That reason is given only with a third of the request's time left.
- **Tests.** `Reasons.ASoundRequestThatMeetsThreeHosts*`, which already passed without cells. Only the seeds showed this.
