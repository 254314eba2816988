# Two restores of the store both succeeded

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Two operators ran `tariff store restore` with different files at once. Both were told "restored", and one file was not.

**Cause.** Each command checked that the members were empty, and the guard then took any order in place of the last.

**Fix.** The guard makes that check itself, and refuses a second backup. All commands send the order to the same guard, however they list the members.

**Cost.** After a restore that was interrupted, another file must wait until the guard's order has lapsed, or the guard has restarted.

**Test.** `Restore.OfTwoAtOnceOnlyOneSucceeds`.
