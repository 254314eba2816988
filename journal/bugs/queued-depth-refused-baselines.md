# Queued depth refused baselines

- **Found by** an independent, model-run check of callers.
- **How it showed.** Beside a batch job with a deadline of 30 s, 729 of a user's 1,496 calls got `TOO_MANY_REQUESTS`.
- **Cause.** A host with 4,096 requests refused the next, whatever those were waiting for.
- **Fix.** The request whose further work is worth least for its cost is answered as it stands, and makes room.
- **Cost.** A pass over the queue for each request while it is full.
- **Test.** `FullQueue.TheLeastValuableDepthGivesWayToABaseline`
