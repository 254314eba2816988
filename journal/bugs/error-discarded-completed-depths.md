# An error discarded depths that were complete

**Found by** an independent, model-run check of rankers.

**How it showed.** A C++ ranker that failed from item 700 gave the baseline, 20 times of 20, though a depth of 400 items had been scored.

**Cause.** A failed batch counted as if none of its items had been done, and all of the request's other batches were given up.

**Fix.** The items before the failure count, and the request goes on to the deepest depth that ends before it.

**Tests.** `OnLanes.AnErrorKeepsTheDepthsThatEndBeforeIt`.
