# One request left many rankers unavailable

- **Found by** an independent, model-run check of the gateways' fixes.
- **How it showed.** Behind a sidecar, a request that kills the worker took every ranker that it was tried on.
- **Cause.** Only a connection that broke made a casualty, and a sidecar keeps its connection.
- **Fix.** `UNAVAILABLE` from a ranker that had last given a response makes one too. A call that crossed a GOAWAY, which also ended in `UNAVAILABLE` and was held against
  its request, is made once more on a new connection, since the ranker never began it. So is one whose connection closes after a GOAWAY.
- **A later fix,** found by reading. The first call to a ranker that had come back could make no casualty. Now it can.
- **Cost.** A sound request is refused if it is the first to meet three such rankers, and no other request meets one meanwhile. Nothing tells it from a deadly one.
- **Tried and undone.** Asking an idle ranker `Describe` ten times a second found most of them first. But a call could then begin beside the probe, and a ranker that admits one call for each lane
  failed 4 or 5 of 280 requests, as an independent, model-run check showed.
- **Tests.** `test_a_request_that_leaves_rankers_unavailable_takes_three_at_most`, `RemoteLanesTest.ACallIsLostIfItLeaves*`, `RemoteLanesTest.TheFirstCallAfter*`, `RemoteLanesTest.AnIdleRankerIsNotCalled`, `RemoteLanesTest.ACallThatCrossesAGoAway*`.
  `KnownBug.ASoundRequestThatIsTheFirstToFind*` is expected to fail.
