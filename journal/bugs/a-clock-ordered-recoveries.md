# A fast clock let an absent member undo a recovery

**Found by** an independent, model-run check of wrong clocks, in 3 runs of 3.

**How it showed.** Members 1 and 2 recovered, and later 2 and 3 did. After a power cut the store came up from member 1, whose clock was fast, and lost a cap.

**Cause.** The highest generation founded, and a recovery takes its generation from the clock.

**Fix.** A generation lists the recoveries behind it. If the highest lacks one that another member has, it founds only if it is known to be the later. Otherwise the guards wait.

Our first fix took a majority and a higher generation together for proof. Reading showed that a fast clock and one old disk defeat that. But any two recoveries share a member, since each needs a majority.
So each now records its members' boot ids and steady clocks, and only two readings of one boot order them. To wait always would be simpler, but would stop a store whose only fault was two lost disks.

**Cost.** An operator must move a folder away where the guards wait, as they now do if the shared member has rebooted.

**Test.** `Recoveries.*`.
