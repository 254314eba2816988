# One fault made many baselines run alone

- **Found by** an independent, model-run check of the fixes to hosts. It was never released.
- **How it showed.** With calls of 15 ms and 600 requests a second, a pause of one host of two refused 96 to 266 of 2,400.
- **Cause.** [A fix](a-hung-shared-call-failed-its-requests-everywhere.md) gave a call of its own to each request with a casualty. That is every request of a dead host, and every hedge.
- **Fix.** Only a last try runs alone. On real processes none was refused after a pause or kill of one host of two, or of two of three.
- **Cost.** A request that hangs a scorer can hold up its companions twice. Where many requests have two casualties at once, some are refused: 4 of 15 in a unit test.
- **Test.** `AfterAFailover.*`, `KnownBugOfLastTries.*` (expected to fail)
