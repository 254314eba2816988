# A host that two histories had added to two cells served an older version

**Found by** an independent, model-run check on real processes. It was a known issue.

**How it showed.** One history of the store added a host to the first cell, and another added it to the second, which was then cut off. A backup of the first
history was restored while the coordinators and the first cell's matchers restarted. The host served there, was restarted in the second cell, and its version fell.

**Cause.** Matchers that had restarted held back only hosts with a former home. Neither history had ever seen this one elsewhere.

**Fix.** A matcher admits a host beside a cell that has missed a restore only if someone knows that the host was its own: the matcher, which had caught up before the restore,
or a coordinator that had the last lost version. If neither does, all hosts wait until the region's other cells confirm or are retired. A second restore does not
make a witness of a matcher that was in doubt after the first. A running host that the cell has admitted since the restore is admitted again, so a later restart of both
matchers does not stop a cell that was serving. That leaves out hosts that claim their numbers, which get a version before they are admitted.

**Options.** [One side must wait](restore-forgot-a-hosts-move.md), and this chooses the side on which an operator is at work and can end the wait.

- To give a former home to every host that is added after any restore would stop those hosts from ever restarting behind a partition. It would also miss a host
  that the other history moved to a new cell, and moves made by 0.2.0. It was not built.
- To admit any host that still runs with a lost version looked safe, and is not. It may have idled since the first history, while the second listed its name elsewhere.

**Cost.** After such a restore, a region with a dead cell serves nothing until that cell is retired, whatever the budget. Other regions are not held up.
Former homes now look unnecessary. They stay for matchers of 0.3.0, and that has not been tested.

**Tests.** `Handover.AHostThatTwoHistories*`, `Handover.NorDoesItIf*`, `Handover.HostsWaitForADeadCell*`, `Handover.AFleetThatRestartsWhole*` and `Handover.HostsThatServedSince*`.
`Handover.*ThoughAllWhoKnewHaveRestarted` and `Handover.NorDoesOneWhoseFirstMove*` now expect the cell's hosts to serve only once the cut has healed.
