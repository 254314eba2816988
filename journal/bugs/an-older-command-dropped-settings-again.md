# An older command dropped newer settings again

**Found by** an independent, model-run check of the history.

**How it showed.** `policy show` and `policy apply` of release 0.1.0 removed a tenant's share, a product's weight and a cost's bound, with exit 0. Its `policy rollback` undid every change in a gap of the history.

**Cause.** The coordinator's checks for this were deleted with the cells' ledger, and no test in the tree missed them.

**Fix.** Today's command names the history that it read, and no earlier one does. Coordinators refuse a whole policy or table from those. They still take an earlier command's cut, cap, drain or pin,
since that alters only what it names and may be an emergency.

**Cost.** Jobs that apply files need the new command as soon as the coordinators are new.

**Tests.** `Commands.AnEarlierReleasesCommandCanCutButNotApply`.
