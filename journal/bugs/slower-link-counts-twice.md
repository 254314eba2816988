# A link that became slower was charged twice

**Found by** an independent, model-run check of the clients.

**How it showed.** After a link gained 60 ms each way, 486 of 500 requests were refused, while a new connection over it was served.

**Cause.** The sender took the new round trip off the time, and the receiver took the extra way there off again as a wait. The library also read the
late messages as its own stalls, and kept back so much that no attempt fitted.

**Fix.** From its echoes the sender works out what the receiver takes for a wait, and leaves that out. Where requests are being shed it still takes
off both: without that, a hard squeeze refused in a worse order. The library keeps back no more than the shortest way allows.

**Tests.** `LinkClock.ALinkThatHasBecomeSlowerIsChargedOnce`, `OneLink.ALongWay*`.
