# Two tests of links and bursts judged by too few seeds

The replacement of `SilentLink.*` is at commit a51e49ce, and was [taken out again](../withheld-majorities.md). That of `ShortCallers.*` stands.

All figures are simulated. Both tests failed after a change of timing, and 0.5.0 fails them on other seeds about as often. The product was not changed.

## `ShortCallers.PassAQueueOfOthersThatABurstHasBuilt`

| | 0.5.0 | now |
| --- | --- | --- |
| short requests refused, over 216 seeds | 0.754% | 0.762% |
| standard deviation of one seed | 0.60% | 0.62% |
| groups of nine seeds at 1.00% or more, of 24 | 3 | 3 |

It pooled seeds 1 to 9, whose share scatters by 0.2%. It now pools 1 to 54, with the same limit of 1%, which is three standard deviations above 0.5.0's share.
The [bug that it guards against](callers-copied-requests-into-the-same-queue.md) refused 1.8%.

## `SilentLink.CostsNoAnswerAndIsBackWithinASecondOfHealing`

It asserted that a node works again within a second, unless it is a matcher that all hosts have left. That never held. A cut of 100 ms can move some of a shard's hosts and not the rest.
Gateways then feed one of the two matchers, and a host leaves a matcher that answers only after 1 to 3 s. In about three such misses in five, a host is idle too, which is an [open bug](../../README.md#depth-and-reports).

| | 0.5.0 | now |
| --- | --- | --- |
| matcher idle after a cut of 100 ms, of 1,500 | 225 | 239 |
| host idle after a cut of 100 ms, of 1,500 | 12 | 8 |
| either idle after a longer cut, of 1,152 | 1 | 0 |
| seeds in which a gateway's cuts lose an answer, of 96 | 40 | 0 |

The first 16 seeds looked like a regression, with 8 that left a node idle against 3. Five hundred did not.

It now runs seeds 1 to 8, with the same cuts and timing. On every seed, the checker passes, no request goes unanswered, and a gateway is back within the second. A host or matcher may be idle only while both
matchers have hosts, and after at most 9 cuts in all. The 100 ms cuts of 0.5.0 gave 3.8 on average in 62 groups of eight seeds, and at most 8.
