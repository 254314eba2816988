# One request left many rankers unavailable

- **Found by** an independent, model-run check of the gateways' fixes.
- **How it showed.** Behind a sidecar, a request that kills the worker took every ranker that it was tried on.
- **Cause.** Only a connection that broke made a casualty, and a sidecar keeps its connection.
- **Fix.** `UNAVAILABLE` from a ranker that had last given a response makes one too. A call that crossed a GOAWAY, which also ended in `UNAVAILABLE` and was held against
  its request, is made once more on a new connection, since the ranker never began it. So is one whose connection closes after a GOAWAY.
- **Two later fixes,** found by reading. A quiet host learned that its ranker was gone only from a request, so a sound one that met three was refused. An idle ranker is now asked `Describe`
  ten times a second, or more seldom if that takes it over 3 ms. And the first call to a ranker that had come back could make no casualty. Now it can.
- **Cost.** Those probes. A sound request is still refused if it is the first to meet three rankers that answered their last `Describe`, and no other request meets one meanwhile. All that the
  hosts see is then the same as for a deadly request, so no design serves the one and stops the other.
- **Tests.** `test_a_request_that_leaves_rankers_unavailable_takes_three_at_most`, `RemoteLanesTest.ACallIsLostIfItLeaves*`, `RemoteLanesTest.AnIdleRankerIsFoundGone*`, `RemoteLanesTest.ACallThatCrossesAGoAway*`.
  `KnownBug.ASoundRequestThatIsTheFirstToFind*` is expected to fail.
