# A slow call was taken for a hang

**Found by** an independent, model-run stress check.

**How it showed.** Baselines that took 70 of 180 ms, where 10 was expected, were refused on every host: 48 of 49.

**Cause.** A host whose lanes were all 30 ms past their calls' limits refused every request, the running ones too.

**Fix.** It still stops taking work and hands back the requests that wait, but a running one stays until it is due. A real hang is covered by the
matcher's hedge, which no longer waits for a host that has stopped serving. A longer patience was rejected, since the waiting requests would fail
over later.

**Tests.** `RankerFaults.ACallThatIsOnlySlowIsAnsweredWhileThoseThatWaitAreHandedBack`, and `BadRanker` for real hangs.
