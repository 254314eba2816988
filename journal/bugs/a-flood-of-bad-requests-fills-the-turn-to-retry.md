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

Not tried: sending made-up items just before and after a retry, on one connection. If both pass, the server does not spread failures, and no turn is needed.

- **Test.** `test_a_burst_of_bad_requests_gets_none_refused` is expected to fail.
