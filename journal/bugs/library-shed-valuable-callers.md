# The library shed the most valuable caller as much as the least

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** Under pressure, 10% of requests of value 1,000 were refused through the proxy, as many as of value 0.01. Sent straight, none was.

**Cause.** The gateway told every caller one share to keep back, and each applied it to its own values.

**Fix.** Each stream is told the share of its own latest requests that the gateway would refuse, by the gateway's order, with weights and tenants'
shares. Where a stream mixes surfaces, the share stops short of the lowest value that passes, and the gateway refuses the rest itself. Older
libraries gain too.

**Tests.** `Shedding.EachCallerKeepsBackOnlyWhatTheGatewayWouldRefuse`, `Shedding.ACallerKeepsBackNoLowValueThatItsSurfaceMakesHigh`.
