# Products at the gateway

[The design](products.md) asked three things of a gateway. It must find a product on two hosts of 30,000 at the first try, keep each product's learning apart, and spend under 10% more on a request with 150 products than with one.
The first two hold. **The third does not:** a request costs 2 to 4 µs more, which is about a third on a gateway with a core to itself.

## Finding a product

| option | verdict |
| --- | --- |
| A cell map for each product | Not built. Each beat would invalidate 150 maps of 300 cells. |
| A second router beside the cell map, for fleets with several products | Not built. It would need its own copy of the rules for standbys, returning regions and unsteady cells. |
| The cell map's pick, filtered by product, as the design said | Not built. That pick weighs a matcher by all its capacity, so another product's accelerators would draw common work to a few common hosts. |
| **All matchers in the one map, and weights by pool in `Holders`** | Chosen. The map decides which matcher takes work, and `Holders` decides how much of which product's. |

A matcher outside the aperture has a part of a millionth. So it gets a common pool's work only if no matcher of the aperture takes any, and that needs no rule of its own. Its link beats once a second, and a beat without news does not invalidate the map.
A pool is common if four fifths of its region's matchers have it. A rarer pool ignores the aperture, since arcs would cover it unevenly.

The design missed one case. When a second product is added, a gateway may have the version before any matcher has listed its pools, and would find no holder even for `default`. So a matcher that lists no pools counts as holding everything.

`Holders.*` runs each of 300 real gateways against 300 played matchers. All reach the two hosts with one attempt a request, before and after their matcher dies. In one region, 25 gateways load 25 matchers to within 10%, and each uses at most eight.
Hosts and matchers are played there, so it does not show how soon real hosts move, or a matcher's restart under 300 gateways.

## Learning

- The learner sees a request's value without its product's weight. Value is an input of the model, so a new weight would otherwise have moved every request along the fitted curves.
- A holdout's hash is salted by product. Otherwise the same users would be held out everywhere, and each product's lift would include the others'.
- A stored model's seal is salted too. Without that, a flipped bit in a key would give a sound model to another product.
- A removed product's desk stays until its round and its call to the store have ended. Destroying it would block the coordinator on the round.
- The client library cannot be sent a list of deadlines in each pulse. A response states its own product's deadline instead, so only a product's first requests go by the fleet's.

## What a request costs

All were measured on a machine that was busy with builds. Each product has Fennel's 25 depths and its own value model.

`bench/forwarding/products.py` runs two real fleets of six hosts, and loads them in turn over plaintext streams. Requests are spread evenly over the products, which is the worst case for caches.

| requests a second | µs with 1 product | µs with 150 | more |
| --- | --- | --- | --- |
| 6,000, with both fleets on two cores, under `perf` | 22.2, 20.1 | 23.9, 23.7 | 8 and 18% |
| 10,000 | 10.1, 11.3, 12.3 | 14.4, 14.5, 17.0 | 28 to 42% |
| 40,000 | 5.5, 4.8, 4.5 | 7.4, 6.6, 6.5 | 35 to 44% |

The benchmark `GatewayRequest` runs the role alone, without sockets, against 300 matchers at 10,000 requests a second. It took 1.2 to 1.5 µs with one product, 1.7 to 2.0 with two, and 2.1 to 2.4 with 150. One run under `perf` took 4.2.
The sockets of 270 more links are in neither measurement.

**We guessed wrong** that the cost could not grow because no request loops over products, and that a request costs tens of microseconds in all. The profile's extra time is spread over some twenty functions that do the same work as before.
`Estimator::Estimate` went from 23 samples to 132, `Estimator::Write` from 11 to 90, `Catalog::Costs` from 6 to 53, and `Tally::OnResponse`, which only counts, from 6 to 50, of 900 more in all. That points to cache misses, though we did not count them. `Holders::Of` took 55.
In so small a fleet the gateway may also sample twice as many answers, since each product's learner asks for its own 2,000 a second.

We then tried four small changes together: prefetching the estimator and the tally, the estimator's scratch lists on the stack, inline lists in `Holders`, and 2,000 samples a second for a gateway in place of 4,000.
Four fleets ran side by side, and were loaded in turn:

| requests a second | | µs with 1 product | µs with 150 | more, of the means |
| --- | --- | --- | --- | --- |
| 10,000 | without them | 13.8, 13.0, 10.8 | 15.9, 15.7, 15.6 | 26% |
| | with them | 11.6, 12.4, 11.0 | 13.6, 13.1, 15.8 | 21% |
| 40,000 | without them | 5.7, 5.5, 4.7 | 8.6, 6.6, 6.4 | 36% |
| | with them | 6.3, 4.5, 5.0 | 8.1, 6.3, 6.0 | 28% |

They were not kept. The gain is less than the spread between runs, and the last of them halves how fast a small fleet's products learn.

Untried, in the order of their likely gain:

1. Give `Catalog` flat arrays of parents, gains, item costs and coarse knees. A request now walks 25 `Depth` structs, each with a name and a vector of stages.
2. Keep a product's estimator, tally, routes and holders in one record, look it up once, and prefetch it while the turn's requests are parsed.
3. Send an answer's depth by its number, which saves `FindDepth` its string comparisons.
