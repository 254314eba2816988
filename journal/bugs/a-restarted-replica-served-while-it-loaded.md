# A restarted replica served while it loaded

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** 80 of about 245 answers were the empty results of a replica whose health path gave 503.

**Cause.** The host probed only after a refused connection. A restart between two calls, or behind a master that keeps the socket, refuses none.

**Fix.** A probe's success [expires](../replica-checks.md), and a broken call ends it at once. A call waits for a fresh one.

**Cost.** At low rates each call waits for one GET of the health path. A health path that fails later now takes its host out of service.

**Tests.** `ReplicaTest.*`, `test_the_depth_goes_in_a_json_field_*`. `test_a_worker_that_restarts_quickly_*` is expected to fail.
