# `recover` kept a damaged entry, so every restart needed it again

**Found by** an independent, model-run check of the store.

**How it showed.** After `recover`, `policy history` still failed, and the next restart waited for an operator.

**Cause.** Recovery skipped the check of the history, and left the entry in.

**Fix.** Recovery and restore fill a new database with the entries that can be read. If the newest version cannot, they go on from the last change
that can.

**Tests.** `Database.RecoveryLeavesOutWhatIsDamagedSoThatTheNextRestartNeedsNobody`.
