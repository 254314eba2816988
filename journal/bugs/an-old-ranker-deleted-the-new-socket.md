# An old Python ranker deleted its successor's socket

- **Found by** an independent, model-run check of scorers.
- **How it showed.** A second ranker started at the same `unix:PATH`, and the first was stopped. All later requests got `NO_HOST`.
- **Cause.** gRPC unlinks the path when it binds and when it stops.
- **Fix.** A ranker refuses a path at which another listens, as it does a port.
- **Cost.** To have both up at once, give each a path and move a link.
- **Test.** `test_a_ranker_does_not_take_the_socket_of_one_that_runs`
