# A draining service lost its last responses

**Found by** an independent, model-run review of the fix for [restarted replicas](a-restarted-replica-served-while-it-loaded.md).

**How it showed.** While the health path gave 503, a call of 150 ms, where 35 was usual, had its whole 200 dropped. With `second_calls = false` the caller got `RANKER_FAILED`.

**Cause.** Any delay before a failed probe was taken for a wait for a new worker.

**Fix.** A probe [follows the call](../replica-checks.md). A prompt answer shows that the call did not wait.

**Cost.** One more GET of the health path for a call that outlasts a success, and at most one in each success's life. The call does not wait for it.

**Open.** A service whose only worker has the call answers that probe afterwards, just as a restarted one does. To refuse is better than to pass on a loading worker's answer.

**Tests.** `test_a_slow_call_keeps_its_response_*`, which is expected to fail for one worker. The restart in `test_the_depth_goes_in_a_json_field_*` answered probes meanwhile, so it was really a drain. It now holds its backlog.
