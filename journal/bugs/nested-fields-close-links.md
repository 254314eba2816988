# One request with deeply nested unknown fields closed its gateway's links

**Found by** an independent, model-run check of outside software.

**How it showed.** Twenty such requests a second got 597 of 600 ordinary ones refused.

**Cause.** The gateway kept unknown fields and passed the request on two levels deeper, where the matcher's parser passed its limit and closed the
link.

**Fix.** Gateways and proxies drop a request's unknown fields. Its sub-messages, `estimate` and `report`, go no further than the gateway.

**Tests.** `OddCaller.CannotNestUnknownFieldsTooDeepForTheNextHop`.
