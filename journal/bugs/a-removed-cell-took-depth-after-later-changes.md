# A removed, silent cell took the others' depth after a restore or a new host

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A dead cell was removed but not retired, under a divided budget. A refill or a restore then took the other cells from 2.0 lanes to
1.0. Adding one host took them from 1.2 to 0.6.

**Cause.** The removed cell keeps its part of the budget from before the removal. A restore moves its hold past the record of that budget, so the
part counted as excess. And `apply` keeps a cut by a limit in lanes, which it sets at the budget of the hosts that stay, while the planner held the
removed cell to that limit too.

**Fix.** The hold records both: the loosest budget at a restore, and a limit that came with new hosts and left the budget where it was. Any other
limit in lanes counts the removed cell, as before. It costs two fields.

A first form knew such a limit by its figure alone, so an operator who later stated the same figure got 1.47 times that. Another independent, model-run check found it. The record now ends
with any change of the limit or the share.

**What is left.** After a restore, the cells that have not confirmed it count together for all that they may have had. When one of two is retired, the other is charged with its part, and
depth pays for that until it is retired too. No fix was tried: lost versions may really have moved that part. `KnownBug.RetiringOneOfTwo*` is expected to fail.

**Tests.** `Reshaping.ALimitInLanesBesideARemoved*` and `Reshaping.ARestoreBesideARemoved*`. The property test of allowances held on 3,000 seeds, and
on 3,000 with such limits added.
