# A restore with a silent cell made the others refuse everything

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** One of three cells was dead, or had never started. After a restore every request was refused, without end.

**Cause.** A restore holds each pool at the whole host budget and starts allowances from 0. The silent cell's hold alone filled the budget,
so none could rise.

**Fix.** Once the cells that are heard have confirmed, the planner gives them what they had before, or an even part if their matchers cannot
say. The same version withholds whatever may be over the budget, as after a missed cut. Baselines are served; depth waits until the cell
answers or is retired. As after such a cut, the budget is passed if the silent cell really spends so much that the others' baselines do not
fit.

**Test.** `SilentCell.ThatCouldSpendTheWholeBudgetLeavesTheOthersTheirBaselinesAfterARestore`.
`SilentCell.ALoneMatcher*` shows that the allowance goes to the hosts that are heard.
