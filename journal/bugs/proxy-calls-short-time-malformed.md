# The proxy called a request malformed when its time ran out inside it

**Found by** an independent, model-run check of the clients.

**How it showed.** 41 of 10,000 requests with under 2 ms left got an error, and 1,565 were refused as `UNREACHABLE` or `OVERLOADED` by an idle fleet.

**Cause.** The library could not tell a time that was never given from one that had run out, and judged gateways by the request's own time.

**Fix.** Only a stated time of 0 or less is an error. Gateways are judged by the policy's deadline.

**Tests.** `OneLink.ARequestWhoseTimeRunsOut*`.
