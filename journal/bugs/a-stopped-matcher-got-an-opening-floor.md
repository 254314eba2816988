# A stopped matcher got an opening floor

**Found by** an independent, model-run check of leases, on real processes.

**How it showed.** The standby was stopped a second before a first cap of 6 lanes. It kept 2.8 of them, and a third of the requests were refused.

**Cause.** Opening floors went to every matcher that had reported within 2.6 s, even if that report said that it was leaving.

**Fix.** A matcher that is leaving gets no floor. Its name is stored, so that it can have a lease while its hosts move.

**Cost.** None.

**Test.** `FormedFleet.AMatcherThatHasLeftGetsNoOpeningFloor`.
