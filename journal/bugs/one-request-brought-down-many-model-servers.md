# One request could bring down many model servers

- **Found by** the developers, by reading.
- **How it showed.** A request that kills a server's worker was tried on more than three hosts.
- **Cause.** Only a gRPC ranker's lost call made a casualty.
- **Fix.** So does a model's first run that is not answered.
- **Cost.** As for [gRPC rankers](one-request-left-many-rankers-unavailable.md).
- **Test.** `test_a_request_that_brings_servers_down_takes_three_at_most`
