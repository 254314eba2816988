# A restore forgot a host's move, and the host then served an older version (partly open)

**Found by** a model-run reading of the code. A simulated run then showed it.

**How it showed.** A host moved to another cell after a backup, and that cell was cut off. After the restore the host served in its former cell. Started again in the cut-off one, it served a lost version.

**Cause.** A restore gives hosts back to their former cells without a handover.

**Fix.** A restored version lists all cells as unaware of it, and the planner strikes each off as it confirms. A matcher that gains a host by the restore admits it only
once its region has no unaware cell left, or those are `retired`. The host's log names the cell.

**Second fix.** A matcher that has restarted too cannot tell such a host from its own, and the backup cannot either. But a running coordinator still has a lost version. It now writes
into the next version which hosts another cell had then (`control/lost_version.h`), and the newest such memory wins. A restarted matcher admits no host on the restored version
itself while another cell of its region is unaware, and a coordinator that recalls nothing lets the others write first for 0.5 s.

**Cost.** Restarted matchers take their hosts one write of the store later, or 0.5 s if all coordinators have restarted too.

**What no design can do.** If every coordinator that had the move has restarted too, or is out of reach, the restored cell hears exactly what it would if the other cell were dead and no host had moved. Hosts keep
nothing on disk, and the cut-off cell cannot know of the restore. So every host of the region would have to wait while any of its cells is silent. One dead cell would then stop a region after the
very disaster that a restore is for, to prevent a fault that also needs an operator to start the host in a cell that does not list it.

**Tests.** `Handover.AHostThatARestoreMovesBack*`, `Handover.OneCoordinatorThatOutlives*`. Expected to fail: `KnownBugOfHandovers.*`.
