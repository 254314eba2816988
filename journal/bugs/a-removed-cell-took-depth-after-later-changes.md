# A removed, silent cell took the others' depth after a restore or a new host

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A dead cell was removed but not retired, under a divided budget. A refill or a restore then took the other cells from 2.0 lanes to
1.0. Adding one host took them from 1.2 to 0.6.

**Cause.** The removed cell keeps its part of the budget from before the removal. A restore moves its hold past the record of that budget, so the
part counted as excess. And `apply` keeps a cut by a limit in lanes, which it sets at the budget of the hosts that stay, while the planner held the
removed cell to that limit too.

**Fix.** The hold records both: the loosest budget at a restore, and a limit that came with new hosts and left the budget where it was. Any other
limit in lanes counts the removed cell, as before. It costs two fields.

**Tests.** `Reshaping.ALimitInLanesBesideARemoved*` and `Reshaping.ARestoreBesideARemoved*`. The property test of allowances held on 3,000 seeds, and
on 3,000 with such limits added.
