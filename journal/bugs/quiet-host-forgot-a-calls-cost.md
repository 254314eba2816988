# A quiet host forgot what a call costs

**Found by** an independent, model-run check of rankers.

**How it showed.** With calls of 73 ms, 24 of 30 requests were refused at one a second, and none at eight.

**Cause.** A dear figure was dropped after 400 ms without work, so that it could not keep work away for good. The next call then seemed to hang.

**Fix.** An unconfirmed figure is only doubted. Work is chosen by the policy's figure, and calls are still sized by the measured one.

**Tests.** `SchedulerRig.AQuietHostRemembersWhatACallCosts`.
