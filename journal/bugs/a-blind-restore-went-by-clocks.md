# A blind restore gave up a later change if clocks were set back

- **Found by** the author of [an earlier fix](a-returning-restore-gave-up-a-later-change.md), who left it open.
- **How it showed.** In the simulator, the store went back past a blind restore, and took a cut while all clocks were an hour slow. It then got the restore's disks again, and every node dropped the cut.
- **Cause.** Such a restore gave up every unnamed history whose last change was dated before it.
- **Fix.** It gives up only what is named. Its *witnesses* name a history that returns later, but only while a majority of the coordinators have run ever since the restore and hold it.
  That majority meets every half that could acknowledge a change, so the history came before the restore. No clock is read. This also replaces the rule for restores that the store has forgotten.
- **Cost.** Without such a majority, an operator must choose, and hosts that start wait until then. That includes one of two regions that returns with a change which neither the backup nor any node in reach had.
- **Tests.** `BlindRestore.*`, `Lineage.ABlindRestoreGivesUpNoLaterChange*`, `Lineage.WhatWitnessesGiveUpStaysSo`. Four tests of `Lineage` expected the old rule, and now name the history as a witness would.
- **Still open.** A restore that 0.4.0 took up names nothing, so it goes by numbers and clocks: `KnownBugOfLineage.*`. To ask the operator would [undo that fix](upgraded-nodes-undid-an-old-restore.md).

These lost on paper:

| option | why |
| --- | --- |
| Always ask the operator. | Any router that was away for a moment during the restore would stop all hosts from starting. |
| One witness is enough, if it has read the store all along. | The other half of the coordinators can meanwhile use the old disks, behind a cut. |
