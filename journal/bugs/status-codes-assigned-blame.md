# Status codes blamed the wrong party

- **Found by** an independent, model-run check beside MLServer, and another of the connectors.
- **How it showed.** A server's batching made up to 145 of 540 sound requests malformed, with another request's value in the error. A loading version did the same to 40 of 1,846. An unknown category counted as the ranker's failure.
- **Cause.** `INVALID_ARGUMENT` was taken for the request's fault, and every other code for the ranker's.
- **Fix.** A failed run is tried again, three times at a server, and is the request's fault only if as many made-up items pass in between. Retries of one batch would be batched again, so a machine's hosts make them in turn, and hold back their other calls. Without the latter, a later check with six hosts still saw one sound request blamed in 5 of 12 runs. A text is passed on only if every try gave it.
- **Cost.** A rejected request costs three runs of a file, or five calls of a server. With six hosts at one batching server and 30% of requests bad, 352 of 828 sound ones were refused (one run). See [what became of that](a-flood-of-bad-requests-fills-the-turn-to-retry.md).
- **Test.** `test_a_value_that_fails_a_servers_whole_batch*`, `test_a_server_that_rejects_every_call*`, `test_a_sample_warms_up_a_model*`
