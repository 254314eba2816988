# A restore forgot a host's move, and the host then served an older version (partly open)

**Found by** a model-run reading of the code. A simulated run then showed it.

**How it showed.** A host moved to another cell after a backup, and that cell was cut off. After the restore the host served in its former cell. Started again in the cut-off one, it served a lost version.

**Cause.** A restore gives hosts back to their former cells without a handover.

**Fix.** A restored version lists all cells as unaware of it, and the planner strikes each off as it confirms. A matcher that gains a host by the restore admits it only
once its region has no unaware cell left, or those are `retired`. The host's log names the cell.

**What stays open.** A matcher that has restarted too cannot tell such a host from its own, and the backup cannot either. It would have to refuse every restarted host while any cell of
the region is silent. One dead cell would then stop a region after the very disaster that a restore is for, to prevent a fault that also needs an operator to start the host in a cell that does not list it.

**Tests.** `Handover.AHostThatARestoreMovesBack*`. Expected to fail: `KnownBugOfHandovers.*`.
