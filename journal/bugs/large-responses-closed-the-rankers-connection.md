# Large responses closed the connection to the ranker

**Found by** an independent, model-run check of rankers.

**How it showed.** With 12 lanes and responses of 12 MB, 9 of 48 requests were refused as RANKER_FAILED.

**Cause.** All lanes shared one connection, which may hold 64 MiB of unfinished messages.

**Fix.** Each lane has a connection of its own, so a ranker sees as many as there are lanes.

**Tests.** `RemoteLanesTest.LargeResponsesOnManyLanesAtOnceAllArrive`.
