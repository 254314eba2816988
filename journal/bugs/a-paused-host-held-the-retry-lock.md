# A paused host stopped every host of its model server

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** One of four hosts was paused while it retried a failed call. The other three refused 200 of 200 sound requests.
- **Cause.** Calls waited for as long as any host held the lock of the retries, and only the holder's death freed it.
- **Fix.** The lock is a lease (`RetryLease`): one abstract socket's name for each tick of 20 ms, taken for twice the last call's time, up to 250 ms, and renewed before each call. A retry is never made without it. Those that were got 2 of 417 sound requests blamed in one run.
- **Cost.** A few system calls for each retry.
- **Tests.** `RetryLease.*`, `test_a_host_that_is_paused_in_a_retry_stops_no_other`
