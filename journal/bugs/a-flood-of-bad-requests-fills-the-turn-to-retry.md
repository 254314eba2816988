# A flood of bad requests at a model server gets sound ones refused (open)

- **Found by** an independent, model-run check of the models.
- **Cause.** A server may fail a whole batch for one call's value, so a request is proved bad only with the server to itself, in four calls. Once those fill the time, requests wait, are hedged or tried on other hosts, and each copy needs the turn too. In one trace a bad request took about 11 calls. Hosts also count the waits as a lack of cores.
- **What was done.** A lane that waits for the turn no longer holds its host's place at the server. First calls go before first retries, and those before the rest of a proof.

Six hosts shared a server of 5 ms a call, with 120 requests a second of which 30% were bad. Each pair ran side by side, on four cores of a very busy machine.

| sound requests answered, of 1,659 | before | after |
| --- | --- | --- |
| the server batches | 177 | 258 |
| it does not | 314 | 498 |

Single runs under less load gave 713 and 1,128 before, and 1,164 and 1,617 after. At half the rate, both then answered over 99%, and neither did under the heavier load. In a flood, far fewer bad requests now get their error, and the others a refusal. 0.4.0, which believes the server's code, answered all at the server that does not batch.

These did not help, in runs with a server of 30 ms: a budget for each host's waits, giving up at once for another host, a random pause before that, and not counting the waits as a lack of cores. Less evidence for a proof would call sound requests malformed.

## A second attempt

Six hosts shared a stand-in server of 5 ms a call, with 120 evenly spaced requests a second for 6 s. Each cell gives the sound requests that were not answered when 15, 30 and 60% were bad, of 596, 508 and 279.
These are single runs on a busy machine, with 1 to 6% of its time stolen.

| design | the server runs calls side by side | one at a time | in batches |
| --- | --- | --- | --- |
| 0.4.0, whose calls seldom overlapped at this spacing | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| today's | 0, 0, 11 | 42, 11, 25 | 28, 26, 74 |
| retries take at most a tenth of a lane; then the next host tries | 0, 0, 3 | 27, 12, 39 | 33, 53, 105 |
| wait only 10 ms for the turn; then the next host tries | 0, 0, 0 | 19, 7, 19 | 40, 71, 95 |
| retries take at most 3% of a lane and wait 20 ms; then the request ends | 0, 0, 0 | 0, 0, 0 | 24, 34, 35 |

Today's design also refused 40 to 99% of the bad requests instead of giving their error. Giving up for the next host does not help, since each host calls the server again.

The last design protects sound requests, and was not kept. Its trial ended a request with an error, which called sound ones malformed at the server that batches. A real one would need a refusal that no router retries.
Whether a bad request got its error would then depend on other requests even at a few a second, and a server that broke during a flood would get no failover.

Not built: sending made-up items together with a request that is known to be bad, and believing the server's code if they pass. That exceeds `server_calls`, and a server with idle instances
passes such a trial and batches later. Sound requests would then get another's error.

- **Test.** `test_a_burst_of_bad_requests_gets_none_refused` is expected to fail.
