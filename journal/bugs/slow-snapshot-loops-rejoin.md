# A snapshot that took over a minute would be begun again for ever

**Found by** reading, in an independent, model-run check of the store.

**How it showed.** It was not seen on real processes.

**Cause.** A learner had 60 s, whatever it received meanwhile.

**Fix.** The minute counts from the last growth of its database, which it reports to the others too.

**Tests.** `Rules.ALearnerMayTakeAnyTimeWhileItsSnapshotKeepsComing`.
