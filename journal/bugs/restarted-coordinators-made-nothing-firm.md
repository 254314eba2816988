# Coordinators that restarted after a region's loss made no version firm

**Found by** an independent, model-run check of budgets.

**How it showed.** One of two regions was lost, and the other's coordinators restarted for a restore. A cell with a dead host never confirmed it.

**Cause.** Half of the coordinators make a version firm if the rest are exactly one region's. A restarted coordinator had never met the rest, and so did not know.

**Fix.** A planner that has met all coordinators records their regions in its plans, and so in backups. One that has not uses that list, if it has the right length and agrees with all that it has met.

**Test.** `Restart.ARegionsBudgetMovesThoughTheOtherCoordinatorsHaveRestartedSinceItsOwnFailed`.
