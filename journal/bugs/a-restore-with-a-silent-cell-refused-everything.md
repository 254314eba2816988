# A restore with a silent cell made the others refuse everything

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** One of three cells was dead, or had never started. After a restore every request was refused, without end.

**Cause.** A restore holds each pool at the whole host budget and starts allowances from 0. The silent cell's hold alone filled the budget,
so none could rise.

**Fix.** The cells that are heard [get back what they had](a-restore-forgot-added-hosts.md), or an even part for baselines if their matchers cannot say.

**Test.** `SilentCell.ThatCouldSpendTheWholeBudgetLeavesTheOthersTheirBaselinesAfterARestore`.
`SilentCell.ALoneMatcher*` shows that the allowance goes to the hosts that are heard.
