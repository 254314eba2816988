# A slow Describe kept a ranker out

**Found by** an independent, model-run check of the fixes to hosts.

**How it showed.** A ranker that took 0.7 s to describe itself was accepted at the host's start, but never again after its own restart.

**Cause.** The probe had only the time of a scoring call.

**Fix.** It has at least the 2 s of the first one.

**Tests.** `RemoteLanesTest.ARankerThatIsBackMayTakeLonger*`.
