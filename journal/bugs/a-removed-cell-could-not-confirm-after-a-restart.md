# A removed cell could not confirm that after a restart

**Found by** an independent, model-run check of budgets behind partitions.

**How it showed.** A cell was removed while its matchers were down, and its hosts went to another. Both matchers were started again, but the hosts
never served and the cell's allowance stayed held.

**Cause.** The two confirm a removal together. The standby learned the owner's address only from a version that listed its cell.

**Fix.** A version keeps the names and addresses of up to 1,024 removed cells for as long as it waits for them. That is one new field.

**Tests.** `Reshaping.ARemovedCellConfirmsThat*`.
