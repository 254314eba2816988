# A version never crossed a slow link

**Found by** an independent, model-run check of suspected losses on real processes, as a lead.

**How it showed.** Only by reading: a version of 110 kB takes over a second at 100 kB/s.

**Cause.** Beats wait behind the version on their link. After 1.2 s without a whole message the receiver closed the link, and the version began again on the next.

**Fix.** A link to a coordinator or relay lives while any bytes arrive on it.

**Cost.** One store of the time for each read of a socket.

**Test.** `LoneCoordinator.KeepsALinkWhileAColleaguesVersionIsStillArriving`.
