# A cancelled test of a unit overspent

**Found by** an independent, model-run check of the fixes to hosts.

**How it showed.** A caller truly stated 1.5 s an item, to a gRPC ranker that does not stop an item when its call is cancelled. The host's worst
second was 1.4 to 1.6 times its budget.

**Cause.** The call was given up after `--patience-ms`, which freed its lane and its room while the ranker worked on.

**Fix.** Such a call is awaited for as long as the caller said, up to a minute. One that really hangs holds its lane for that long.

**Tests.** `RemoteLanesTest.ACallThatTestsAUnit*`.
