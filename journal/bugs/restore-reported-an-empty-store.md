# `store restore` took an empty store for its own work

**Found by** an independent, model-run check of the operator's tools, from reading.

**How it showed.** Run just as the last of three members started with `--new`, it printed "restored as version 0" and exited 0, in 1 of 8 tries. The backup was not in the store.

**Cause.** Members that are about to found look like members that wait. The founding dropped the order, and the command took any quorum for success.

**Fix.** It refuses members that all have `--new`, since only those found without an order. It also fails if the store comes up below the backup's version or `--above`,
as when the guard that took the order restarts. `recover` checks `--above` likewise.

**Test.** `Restore.FailsIfTheMembersMakeAnEmptyStoreInstead`.
