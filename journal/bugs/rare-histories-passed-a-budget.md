# Rare histories of cuts, moves and restores passed a budget

**Found by** running the property tests of `tests/control/allowances_test.cc` on more seeds than their own 100 and 60. Eight of 1,400 runs failed, by 0.3 to 20%. With those mended,
eleven of 12,000 did. None was shown on real processes. The tests' model is unchanged.

| seeds | cause | fix |
| --- | --- | --- |
| 181, 471, 584, 680, 602 | A restore took a budget for undivided by the policy alone. It dropped an earlier restore's accounts, forgot the host budget that holds were granted under, and left lost plans' raises uncounted where whole allowances did not fit. | The former budgets are kept. A budget also binds while an earlier restore is open under it, or whole allowances do not fit beside the holds. |
| 351, 429, 488 | A cell that had missed a cut returned its grant from before the cut, though a silent cell had since been given that. | Its account takes back no more than the backup, or the version that a coordinator recalls, gives it. |
| 2670, 4596 | A restore's reserve was measured against the cut budget, while holds beside it were measured against the looser one. The cut was so deducted twice. | Each stage of `Committed` has the reserve for its own budget. |
| 3579, 5592 | Cells lent moved hosts' shares because one stale matcher's figure fitted the budget. | Lending goes by the most that unconfirmed cells may have. |
| 1633, 1923 | A cell without allowance counted as free to lend, up to a host budget that was then cut. Such a cut also left no hold for a pool that it did not lower, though loans may be above it. | A contested cell without allowance does not lend, and a cut of the host budget holds every pool. |

Seeds 5600, 2041, 2092, 4434 and 5356 went with the last three fixes, and were not traced one by one. In 1633 and 1923 the model may overstate: a cell with nothing has nothing to lend.

**Cost.** A restore now also stops service for a moment if an earlier one is still unconfirmed, or a cut that leaves no room for whole allowances is. While another cell is silent,
a cell that was behind a cut gets back only its part after the cut. The stored format is the same: the limit is the `most` of the cell's account, which older planners ignore.

**Tests.** `Allowances.FitTheBudgets*` play 200 seeds each, and the seeds above. Seeds 0 to 5,999 of both passed once.
