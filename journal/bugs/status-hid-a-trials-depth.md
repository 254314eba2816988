# Status hid a trial's depth

**Found by** an independent, model-run check of a fleet that several teams share.

**How it showed.** While 42% of a product's answers had the depth on trial, its row gave 100% to another, and its gauge lacked them.

**Cause.** The row went through the depths of the table in force, which lacks those of a staged change.

**Fix.** It goes through the depths of both sides.

**Cost.** None.

**Tests.** `ProductStatus.ARowHasTheDepthThatIsOnTrial`.
