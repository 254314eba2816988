# A backup of 0.1.0 split the coordinators into two fleets

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A coordinator that had started during the store's outage refused the restored store, which has no identity. The next to start
gave that a new one.

**Cause.** An identity known only from a colleague was never written, since the store might be another fleet's.

**Fix.** It is written to a restored store that has one of the fleet's cells, at the same addresses.

**Test.** `LoneCoordinator.GivesItsColleaguesIdentityToARestoredBackupOfTheirCells`.
