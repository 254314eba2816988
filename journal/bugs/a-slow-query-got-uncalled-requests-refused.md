# A slow query got uncalled requests refused

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** With `second_calls = false` and a deadline of 3 s, one query of 0.6 s got all six requests behind it refused. The service never saw them.

**Cause.** A host that seems hung hands back what waits. Routers took any refusal but a bounce for a call that may have run.

**Fix.** A refusal now says whether its attempt called a ranker, and routers send a request again only on that word. A connection that the service refused counts as no call.

**Tests.** `LoneHostWithoutSecondCalls.SaysOfWork*`, `test_without_second_calls_requests_behind_*`.
