# A longer route to the matchers was taken for a lack of processor time

**Found by** an independent, model-run check of clients' records.

**How it showed.** After the link to an idle cell gained 50 ms each way, 121 requests were refused as `OVERLOADED` over 12 s, and none had depth for 20 s.

**Cause.** Both ends take any delay above a link's least for a wait, and the least rises only as fast as clocks may drift. That wait fed the gateway's pressure.

**Fix.** Delay that comes at one stroke, and is then the same in the next few round trips, is a *detour*. It is left out of transit. Queues build up or swing, so they
still count. Resetting the clocks' offsets was rejected, since leases and deadlines rest on them.

**What is left.** A detour takes over a second to recognise, in which 15 requests of 60 a second were refused. One that jitters by over a sixteenth still counts as transit.

**Tests.** `LongerRoute.IsNotTakenForALackOfProcessorTime`, `Detour.IsADelayThatComesAtOnceAndStaysTheSame`.
