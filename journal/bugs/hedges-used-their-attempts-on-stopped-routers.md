# Hedges used up their attempts on a region's stopped routers

- **Found by** random faults (seed 630247). It had been a known issue.
- **How it showed.** When all routers of a region paused, a dozen requests were refused that had time for the next region.
- **Cause.** A neighbour that is only in doubt scores better than a region 60 ms away. So each hedge went to another paused gateway, and the four attempts were gone before the probes timed out.
- **Fix.** A hedge leaves the region if it follows a second quiet router there, or has under a patience to spare for the trip. It takes the way that a warning of [silent hosts](paused-region-is-tried-cell-by-cell.md) takes.
- **Cost.** One more copy for such a hedge, paid from the retry budget. [Two seeds of 400 pass for it, and two refuse more.](../sorting-failed-seeds.md)
- **Test.** `StoppedRouters.*`, which was an expected failure and now holds on its 40 seeds.
