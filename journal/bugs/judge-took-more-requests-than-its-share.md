# A judge took more requests than its share

**Found by** a model's reading of the code.

**How it showed.** With most requests at the deepest depth, a share of 0.1 gave a random depth to about twice as many.

**Cause.** The share bounded only lane time, and a random depth can be cheaper than the usual one.

**Fix.** It bounds both.

**Tests.** `Experiments.AJudgeTakesAtMostItsShareOfTheRequests`.
