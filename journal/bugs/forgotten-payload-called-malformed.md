# A forgotten payload made a request malformed

**Found by** an independent, model-run check of rankers.

**How it showed.** A ranker that had forgotten a payload, and also set INVALID_ARGUMENT for the empty one, had 40 of 40 sound requests rejected.

**Cause.** The host read the error before it looked whether the payload had been forgotten, after which the rest of a response is to be ignored.

**Fix.** It looks at the payload first.

**Tests.** `RemoteRankingTest.IgnoresTheErrorOfARankerThatHasForgottenThePayload`.
