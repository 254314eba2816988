# A proxy that had never heard the policy responded after 0.9 s

**Found by** an independent, model-run check of clients' records.

**How it showed.** With its gateway down from the start, a proxy took 931 ms over a call, under a policy of 180 ms.

**Cause.** It assumed a deadline of 1 s.

**Fix.** Until it has heard the policy, it refuses every request at once, since no wait is known to be short enough. Its
pulses say `without_policy`. The cost: a request is refused even if a gateway is a moment away, so wait for `ready` or the health check.

**Tests.** `test_a_proxy_that_has_no_policy_*`.
