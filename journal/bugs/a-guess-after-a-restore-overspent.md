# A guess at what a cell had before a restore passed the budget

**Found by** an independent, model-run check on real processes. It was a known issue.

**How it showed.** A cell grew after a backup and was cut off. The backup was restored, and the coordinators and the other cell's matchers restarted.
The fleet spent 117% of its budget for as long as the cut lasted.

**Cause.** A cell whose matchers could not say what it had was given an even part, for baselines. The silent cell had more than the rest.
Reading the code showed a second way: the figure of a coordinator that had missed the last lost versions was used as well.
In simulation, either way spent 4.5 to 4.6 lanes of a budget of 3.

**Fix.** A cell gets back only what its matchers return, or what the last lost version gave it. A coordinator enters that figure only if it knew its version to be
the last. Otherwise the cell gets nothing until the silent cells confirm or are retired, and `tariff status` names them and says so.
The model of restores had never allowed the even part: it is what `A_MATCHER_THAT_RESTARTED_RETURNS_NOTHING` finds when weakened. It now covers the coordinator's figure too.

**Options.** [No design](a-restore-forgot-added-hosts.md) both serves and keeps the budget here, so this reverses a choice.

| design | beside a cell that is cut off | beside a dead cell |
| --- | --- | --- |
| an even part, as before | overspends, and nothing says so | serves baselines |
| wait (chosen) | keeps the budget | refuses until one `apply` retires the cell |
| ask the hosts that outlived the restore (not built) | keeps the budget | serves only if hosts outlived it, so it still needs one of the other two |

The budget is a promise, and the operator who must act has just run the restore.

**Cost.** That outage. It also follows a refill, which no operator has ordered, if half of the coordinators were down before it and both of a cell's matchers restart.

**Tests.** `SilentCell.NotEvenBaselinesPassTheBudgetAfterARestoreThatNobodyRecalls`, `SilentCell.NorDoThey*`, `SilentCell.IsNamedAfterARestore*`.
`SilentCell.LeavesBaselinesToCellsThatHaveForgotten*` and `SilentCell.ADeadHostAndARegions*` expected service when the coordinators restart too. That now needs the cell retired.
