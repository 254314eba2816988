# A restore forgot a host's move, and the host then served an older version

**Found by** a model-run reading of the code. A simulated run then showed it.

**How it showed.** A host moved to another cell after a backup, and that cell was cut off. After the restore the host served in its former cell. Started again in the cut-off one, it served a lost version.

**Cause.** A restore gives hosts back to their former cells without a handover.

**Fix.** A restored version lists all cells as unaware of it, and the planner strikes each off as it confirms. A matcher that gains a host by the restore admits it only
once its region has no unaware cell left, or those are `retired`. The host's log names the cell.

**Second fix.** A matcher that has restarted too cannot tell such a host from its own, and the backup cannot either. But a running coordinator still has a lost version. It now writes
into the next version which hosts another cell had then (`control/lost_version.h`), and the newest such memory wins. A restarted matcher admits no host on the restored version
itself while another cell of its region is unaware, and a coordinator that recalls nothing lets the others write first for 0.5 s.

**Cost.** Restarted matchers take their hosts one write of the store later, or 0.5 s if all coordinators have restarted too.

**Third fix.** If every coordinator that had the move has restarted too, the restored cell hears exactly what it would if the other cell were dead and no host had moved. We had concluded that a whole
region would have to wait. But the *later* of two versions knows of the move between them. So versions now keep each host's former home. If the cut-off cell has the later version, its matchers do not vouch for that host, which
needs a read. If the backup is the later one, the restored cell admits the host only once its former home has confirmed. A host that is added while nobody recalls the lost versions counts as having been anywhere.
So does one that has been in three cells. An independent, model-run check found that a move and its undoing counted so too, which is mended (`Handovers.LeaveAHostThatWasMovedBack*`).

**Cost.** A host that has moved between two existing cells cannot restart while no read can be had, until its former cell is retired. Some such cost is needed: the cut-off cell hears the same whether
the host has only restarted, or has served under a restore meanwhile. Each moved or removed range of hosts stays in every version.

**What no design can do.** A first restore gives up a history in which a host was added to one cell. The host is then added to another, which is cut off. A backup of the first history is restored, and its cell's matchers
and the coordinators restart. Now neither side has ever seen the host elsewhere. The restored cell hears what it would beside a dead cell with hosts that never moved, and the cut-off cell what it would after any host's restart. Hosts keep nothing on disk.
So one of those two must always wait: every region beside a dead cell after a restore, or every restarted host behind a partition. Both are promised to serve. Moves made by release 0.2.0 have left no former home either.

**Tests.** `Handover.AHostThatARestoreMovesBack*`, `Handover.OneCoordinatorThatOutlives*`, `Handover.NorDoes*`, `Handover.OnlyAMovedHost*`. The last case was later [closed by waiting](two-histories-lowered-a-hosts-version.md).
