# A failing host locked a caller's unit out

**Found by** an independent, model-run check of the fixes to hosts.

**How it showed.** One of three hosts had a ranker that failed every call, and the only caller stated costs in a unit 10,000 times the policy's. All
of its requests were refused.

**Cause.** Each test of that unit went to the same host, and a second attempt was no longer a test.

**Fix.** It stays a test if the first host's ranker only returned an error.

**Tests.** `CallersCosts.AHostWhoseRankerFails*`.
