# A restore missed a matcher that the backup lacked

**Found by** reading the rules for a restore.

**How it showed.** All coordinators restarted across a restore, while a matcher that the backup did not name was cut off. In three simulated cases the fleet spent 4.8 to 6.2 lanes under a cap of 3.

**Cause.** The new planner counted only the backup's floors.

**Fix.** Routers hand back their version, with its floors. Beyond that, [a stand-in](../forks-and-restores.md#after-a-restore) counts for each region's expected hosts that are not heard.

**Tests.** `SilentAtARestore.NorIfTheBackupDoesNotNameIt` and `*ThatNobodyRecalls*`.
