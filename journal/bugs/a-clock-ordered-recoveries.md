# A fast clock let an absent member undo a recovery

**Found by** an independent, model-run check of wrong clocks, in 3 runs of 3.

**How it showed.** Members 1 and 2 recovered, and later 2 and 3 did. After a power cut the store came up from member 1, whose clock was fast, and lost a cap.

**Cause.** The highest generation founded, and a recovery takes its generation from the clock.

**Fix.** A generation lists the recoveries behind it. If the highest lacks one that another member has, it founds only if a majority is part of it. Otherwise the guards wait. A majority alone would not do, since a member can return with an old disk. So a loss now takes both a wrong clock and such a disk, after two such recoveries, and the losing folder is kept.

**Cost.** An operator must move a folder away where the guards wait.

**Test.** `Recoveries.AHigherGenerationAlone*`.
