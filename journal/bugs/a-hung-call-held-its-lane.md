# A hung call held its lane for 30 s

**Found by** a model-run reading of the manual against the promises.

**How it showed.** One request that a service never answers takes a replica of one lane out for 30 s.

**Cause.** The host never told the service that nobody awaited the call.

**Fix.** Two seconds after the deadline the host closes its sending side. A server that then drops the call closes too, which frees the lane.

A handler that never looks at its connection still holds the lane until `--hang-s`. To free it sooner was rejected: the host cannot tell a call that sleeps from one that computes, so it would give a slow replica more calls than it has lanes, and spend time that no meter sees.

**Cost.** A server that closes at once and works on can have more calls than lanes from then on, where it was from 30 s.

**Tests.** `ServiceConnectionTest.ACallThatHangs*`. `test_a_handler_that_hangs_*` is expected to fail.
