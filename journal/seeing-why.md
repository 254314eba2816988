# Seeing why, and usage

**The problem.** No metric was a histogram, a host five times slower appeared nowhere, and nothing said why a price had moved or who had used the fleet.

The choices were made on paper, and checked by `SeeingWhy.*` on one simulated fleet.

| choice | instead of | why |
| --- | --- | --- |
| Each hop counts its own latencies, in 16 fixed buckets. | twentieths of the deadline, as reports have | Prometheus can sum buckets only if their bounds agree, across products and across a change of deadline. |
| Slow hosts are those that the matcher already finds slow. | a histogram for each host | That is 30,000 series, and depth fills a deadline, so a slow host's latency looks like any other's. Its speed does not. |
| A price's causes are what moved with it, in the right direction, weighed by size. | solving the plan again with one input put back | That would be a true attribution, but takes ten minutes of demand curves and half a second for each suspect. Samples of status are a few kilobytes, and every coordinator has them. |
| A product's worth for each answer is a suspect, beside its rate. | the rate alone | A product that triples its values sends no more requests. A higher price lowers everyone else's worth, so the direction tells the cause from its victims. |
| `traceparent` is a field of the request. | a header on the ranker's call | Streams and shared calls carry many requests. |
| Gateways count usage. | matchers, which count it by product | Only a gateway knows the caller, unless the policy has shares. It sees only the copy that won, so wasted work is charged to nobody. |

**A wrong guess:** that a new field of the request would reach a gRPC ranker by itself. The host copies only the fields that it lists, and the first end-to-end test saw none.
