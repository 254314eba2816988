# A service's early 413 became `RANKER_FAILED`

**Found by** an independent, model-run check that followed the manual as a newcomer.

**How it showed.** A service that answered before it had read a body of 250 KB, and closed, had 45 of 1,500 calls fail.

**Cause.** A failed write ended the stream before the waiting response was read.

**Fix.** A stream to a service first delivers what has come.

**Tests.** `ServiceConnectionTest.AResponseCountsThough*`.
