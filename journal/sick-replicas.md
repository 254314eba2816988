# A sick replica harms only itself

An independent, model-run trial put Tariff in front of a mock service. When all replicas shed load, each request made 8 calls. One replica in ten that rejected
every request spoilt a quarter of them, since it looked idle, and status said `SERVING`.

## Resends after errors

They were free, since the failed attempt no longer runs. But a matcher tried four hosts, and then the gateway tried the standby, which tried four more.

| option | why it lost |
| --- | --- |
| Pay from the budget for timeouts | Not built. Bad requests would use up what a stall needs, and a matcher with one failed host needs far more than 3%. |
| 3% at each hop | Not built. Three hops give 1.09. |
| Pay back each resend that is served | Not built. Bad requests would take every token that a failed peer's resends return. |
| A burst of 100 at every node, refilled by calm | Built first. With 5% of bad requests, rankers got 1.08 calls a request, probably since each gateway and client had its own burst. |
| **2% at matchers and 0.5% above, and credit for each peer whose resends are served** | Chosen: `mesh/error_budget.h`. |

Simulated, with ten hosts at 500 requests a second, rankers that all fail or shed get under 1.04 calls a request. A failed host, matcher or region costs no answer, and 8% of random failures
everywhere cost under 10 in 3,000. On real processes, five shedding replicas got 1.0 calls a request, to one decimal.

**The cost.** Failures that a resend mostly cures pay for themselves, so rankers that all fail on up to a fifth of their calls can get a quarter more calls. A busy ranker earns no such credit
unless the host that serves has not been busy for a second. We had thought that enough, and a tenth of busy calls everywhere still gave 1.12: the standby gets so few requests that its hosts never seem busy to it.
Gateways now send no standby a request whose rankers were busy.

## A busy ranker

`RESOURCE_EXHAUSTED` counts as backlog that drains at a fixed rate, so the host's price, its matcher's choice and the pool's price all follow with no new signal.

We first capped that backlog at 0.3 of a deadline, to spare the pool's price. With a tenth of all calls busy, spend then fell by only 22%. By our reading, a matcher holds its price near the one that its demand predicts.
The cap is now 1.2, so the host's own price does the work, and spend falls by over half. A host that is always busy is set aside as a late one is, once another has served its request.

gRPC's libraries give the same code to a message that is too large. That is told by its words, so that one caller's large requests raise no price.

## Outliers

Envoy ejects by counts alone. Here that would blame the wrong host: a burst of bad requests all go to the one that looks idle, and one caller's key goes to one host by design.
So counts only make a host a suspect, and the proof is that another host serves the same request. That also saves the request, which makes a trial free for callers, so ejections stay at one second.

A second opinion on every rejection would need no counts. But a product whose lists are often empty would then spend the whole budget for ever.

On real processes, the replica that rejects everything now spoils 0 of 1,464 requests after the first five seconds, and status names it.

**Wrong guess.** We took an answer without items for empty. Simulations that skip scoring have no items, so every host was a suspect. An answer that reports a quality is not empty.

**Not covered at first.** [Empty deeper answers, and pools that are mostly sick](bugs/empty-deeper-answers-and-sick-majorities-went-unnoticed.md), were missed.

## Health for each product

Records for whole hosts failed in both directions: [one broken model stopped the others](bugs/one-broken-model-stopped-a-hosts-other-products.md), and [a rare product's faults drowned](bugs/a-replica-sick-for-one-product-was-never-noticed.md) among the rest.
The options that lost were judged by reading, and not built.

| option | why it lost |
| --- | --- |
| Keep setting whole hosts aside, and use them as a last way | A product on two hosts would run on one, and overload it, for another product's fault. |
| Only records for each product | A host that is sick for all of 500 products would spoil two or three requests of each before it was a suspect. It would also keep its share of a cap. |
| A mark for each product in the market's own tables | Every choice of a host would test it, in sound fleets too. |
| **Both records, and a copy of the market's view for a product that avoids a host** | Chosen: `matcher/product_health.h`. A sound fleet pays two comparisons a request. A product pays for the copy only while it avoids a host. |

The record for a whole host still ejects one that has lately served no other product. We first thought it enough that half of its pool stays, but the other half may be broken for another product.

## A proxy in front of a cut-off gateway

A refusal has the status `OK`, and the manual promises that. So nginx sent 61% of its calls to the gateway that refused fastest.

| option | result |
| --- | --- |
| `UNAVAILABLE` for everyone, or closing the port | Not built. It breaks direct callers. |
| HTTP 503 for proxies | Built. nginx 1.22 failed 612 of 968 calls, with `http_503` in `grpc_next_upstream`. Its source shows why: it streams a gRPC body, and tests no status once such a request is sent. |
| **A reset for nginx, and 503 with `UNAVAILABLE` in the headers for others** | nginx fails one call each `fail_timeout`: 1 of 968. |

nginx adds no header, so it is known by its HTTP/2 settings. Envoy's manual says that it retries only on a gRPC status in the headers, which this is. We did not run Envoy.
Only a gateway that is cut off does this. If the plan says that a region is lost, every gateway is alike, and nginx would shun them all for ten seconds after hosts return.
