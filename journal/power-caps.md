# Named power caps

**The problem.** A region had one budget. If two people cut it for two reasons, the first to finish lifted both cuts, and somebody had to be awake to begin or end one.

All choices were made on paper.

| choice | instead of | why |
| --- | --- | --- |
| The planner turns a start or an end into an ordinary change. | each node reading its own clock | A first cap must store opening floors, so it needs a write anyway. One wrong clock among the hosts would also end a cap early. The cost is that a start is late while no change can be stored. |
| A cap that has begun has no start. | a flag beside the times | Budgets stay a function of the version alone, and nothing can disagree with the flag. |
| Any change begins the caps whose start has come. | leaving that to the planner | A file or an undo would otherwise put a binding cap back to waiting for a moment. To begin early is safe, so the sender's clock will do. Only the planner ends one. |
| Beginnings come before ends. | the order of their times | Two caps that meet, or that a late planner finds both due, then leave no gap. |
| A cap is one more term in `policy/budgets`. | writing the least into `budget` | The operator's own figure would have to be remembered somewhere else. Everything that asks for a budget already went through three functions. |

A rule that keeps a cut from growing with new hosts reads the same functions. It would have copied a cap's lanes into the region's own budget for good, so it now looks past caps.
