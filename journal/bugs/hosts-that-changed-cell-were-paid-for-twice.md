# Hosts that changed cell were paid for twice

**Found by** an independent, model-run check of budgets.

**How it showed.** A cell was cut off and went on serving. Three of its hosts were given to another cell, and the region spent 130% of an
unchanged budget until the partition ended.

**Cause.** Holds counted each host once, and the new cell inherited the moved hosts' allowance. But a cell lends the shares of absent hosts
to its own, so both cells spent them. With `--number any`, the new cell also gave out numbers that hosts of the old one still had.

**Fix.** Under a divided budget a host brings no allowance along, and its hold in the old cell adds to whatever it gets in the new one. Its
number is not vacant until that hold ends. Where no budget is divided, it keeps its allowance and counts once, so the hosts of a dead cell can
serve in another. Neither cell then lends until the old one confirms. A cap on each host's claims was dropped on paper: a loan goes to
another host, which the cap does not see.

**Cost.** Under a divided budget, moved hosts have no allowance of their own until the old cell confirms or is retired.

**Tests.** `Reshaping.HostsThatLeaveACellThatIsCutOffAreNotPaidForTwice`, `Vacancies.ANumberThatAnotherCellMayStillHaveIsNotVacant`
and `model/moving.pml`. `RandomReshaping.*` edits cells and regions during faults, but its seeds do not reach this bug. `Allowances.FitTheBudgetsUnderAnyMixOfVersions` had shared the mistake, and now lets each cell lend as it likes.
