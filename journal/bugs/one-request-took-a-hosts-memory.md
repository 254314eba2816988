# One request took hundreds of megabytes on a host

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** A context of 100 KB took 1.2 GB. One request with a deadline of 30 s kept all later answers: 494 MB in 20 s.
- **Cause.** The context is repeated for each item. Finished runs were forgotten in the order in which they had finished.
- **Fix.** A repeated context over 128 MiB is the request's error. Runs are forgotten in the order of their deadlines.
- **Cost.** None was measured.
- **Test.** `test_bad_requests_get_their_causes`, `Runs.AnAnswerIsForgottenWhenItIsDue*`
