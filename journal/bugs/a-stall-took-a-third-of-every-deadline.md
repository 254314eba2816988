# A caller's stall took a third of every deadline

**Found by** following single refused requests through real runs of `fast_cards_20ms`.

**How it showed.** Bursts of `NO_TIME` at two thirds of the deadline, while the answers were on their way.

**Cause.** After a stall of its own the library ended all requests early, also those without an answer, and routers kept the same time. At short deadlines one stall also passed for a shortage of processor time.
Once a gateway had shed anything, the shortened time made every new request look stale, and all were refused for a second.

**Fix.** Only waiting makes a request stale, and pressure's intervals have a least length. The third is still kept back: [a grace](../grace.md) for requests without an answer made answers late, and was taken out.

**Tests.** `OneLink.WhatIsKeptBackForStallsDoesNotMakeANewRequestStale`, `UnderDelay.AStallCostsNothingAtAShortDeadlineEither`.
