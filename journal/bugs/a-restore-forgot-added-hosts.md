# A restore forgot the hosts that a silent cell had gained

**Found by** an independent, model-run check of budgets.

**How it showed.** A cell grew from one host to eight after a backup, and was cut off. After the restore the fleet spent 125% of an
unchanged budget.

**Cause.** The restored version held only the hosts that the backup knew, and the other cells got the rest.

**Fix.** A silent cell may have all that the others did not. So matchers report what their cell had, the plan keeps the sums, and only that
much is granted again (`policy/restore.h`, `model/restore.pml`). A first fix granted more and withheld the excess from depth. It let baselines
pass the budget, did not make up for a later cut, and needed an exception to the rule for raises.

**Second fix.** Where both of a cell's matchers have restarted, it gets what it had under the newest lost version that a coordinator recalls (`control/lost_version.h`), and no longer an even
part. Its depth is still withheld, since a coordinator cannot know that its version was the last.

**What no design can do.** Take a budget B, a backup that divides it between cells 1 and 2, and a restore after which every process but those of cell 2 has restarted. Hosts and routers keep nothing on disk.

- In one history, the allowances had not moved, and cell 2 is dead.
- In the other, a lost version gave all of B to cell 2, which is cut off with its callers and spends it.

Everything outside cell 2 has the same disks and gets the same messages in both, for as long as the cut lasts, so it does the same. Cell 2 cannot tell the second from a partition without a restore, through which it must serve.
So whatever cell 1 spends in the first history, it spends above B in the second. A design either refuses all requests beside a dead cell until an operator retires that, or can pass the budget.
The first was how it once behaved, and [was found as an outage](a-restore-with-a-silent-cell-refused-everything.md). We serve baselines, since a dead cell is the likely case after a disaster. They pass the budget only if they need more than those cells had.
Hosts or gateways that happen to outlive the restore could tell some such histories apart, but not these two. That was not built.

**Cost.** A budget in lanes that the backup's hosts fit now also stops service for a moment at a restore. While a cell or one matcher is silent after
it, what was not granted before stays idle.

**Tests.** `Reshaping.ACellThatGrewAfterTheBackup*`, `SilentCell.NotEvenBaselines*`, `SilentCell.ACutAfterARestore*`, `SilentCell.ARestoreThatUndoes*` and
`Allowances.FitTheBudgetsWhileCellsMiss*`. The even part was later [given up](a-guess-after-a-restore-overspent.md).
