# A fleet without hosts looked well

**Found by** an independent, model-run check of 0.3.0 on real processes.

**How it showed.** With every host dead, the live page was green, and it and `status` showed no refusals and a p99 of 0 ms. `TariffRefusing` could not fire.

**Cause.** Only gateways counted refusals, and the library sends nothing to a gateway that does not serve. What it shed in overload, and what the gRPC front or
the proxy refused, was missed too. A quantile of nothing was 0. The page's only overall colour said whether the last change was in force.

**Fix.** The library tells a gateway of its own refusals in a ping, and the front counts its own. Unmeasured figures are absent. Status has one verdict, which the page and the metrics
repeat. [The options](../true-reports.md).

**Tests.** `ARefusedRequest.CountsThough*`, `HealthTest.*`, `test_an_outage_shows_*`.
