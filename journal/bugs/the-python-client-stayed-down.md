# The Python client stayed down after a restart

- **Found by** an independent, model-run check of scorers.
- **How it showed.** With grpcio 1.51, calls failed for 4.3 to 9.3 s after their proxy was back. By reading, the client also never read renewed certificates.
- **Cause.** That release attends to a channel that is down only every 5 s, unless a call waits on it.
- **Fix.** After `UNAVAILABLE`, the client makes a new channel, at most twice a second, and reads its certificates again. The old one closes when its calls have ended.
  The same check found that `timeout=inf` failed at once, and that masked rows in a list lost their masks. Both are mended.
- **Cost.** Two connections a second while a gateway cannot be reached.
- **Test.** `test_a_client_that_cannot_connect_starts_anew*`, `test_a_timeout_may_be_infinite`, `test_a_malformed_request_raises_its_cause`
