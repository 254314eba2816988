# Requests tried a paused region cell by cell

- **Found by** a sweep of seeds, and by comparing seeds across the bound on [casualties](one-request-hangs-many-hosts.md).
- **How it showed.** When all hosts of a region paused and its routers spoke on, requests in flight were refused though another region was in reach. The bound made that
  worse in small cells, where few hosts are left to excuse the others.
- **Cause.** After a matcher's warning the gateway took the nearest cell, again and again, until the time or the three tries were gone.
- **Fix.** A host that had left an earlier request or probe unanswered is no casualty. A warning says whether its hosts are silent. If so, a request leaves the region if it has a casualty, or would have
  no time to leave after another cell. So does its last try after any warning. With tries to spare it goes both ways. Doing so after every warning was tried: busy cells warn too, and
  the copies cost full regions refusals.
- **Cost.** A few more copies at the moment of such a fault, paid from the retry budget.
- **Tests.** `SilentHosts.*`, `Poison.NoRequestIsTakenForItWhenARegionOfSmallCellsPauses`.
