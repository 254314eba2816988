# A gateway chose a matcher that was too far, or too small

- **Found by** random faults (seeds 630357 and 630325).
- **How it showed.** Under a deadline of 60 ms, a region without routers sent its users 50 ms away, where none could be served, rather than 45 ms to routers that sometimes stalled.
  Elsewhere a matcher with one host got most of an overflow, beside one with five.
- **Cause.** Outside the plan, a gateway chose by delay alone. A way counted as hopeless only if the trip itself was too long, and a nearly idle matcher lags least.
- **Fix.** A way that leaves under two baselines' time comes after one that leaves more. The random part of a matcher's score grows as its capacity falls short of its region's largest.
- **Tests.** `BestMatcher.*`. [The figures](../sorting-failed-seeds.md).
