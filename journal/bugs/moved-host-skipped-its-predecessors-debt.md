# A moved host did not pay for its predecessor

**Found by** an independent, model-run check of clients' records.

**How it showed.** A host that was moved and restarted at once spent up to 112% of its budget in a second.

**Cause.** A host asks its matchers when its predecessor's work is paid for. The new cell's knew of none. Nor did a cell that had just dropped the host
and listed it again.

**Fix.** A [handover](moved-host-served-an-older-version.md) ends only after the old cell's leases have. A host that a cell lists anew waits for all
the leases that the cell has given.

**Tests.** `Handover.AMovedHostWaitsUntilItsPredecessorsWorkIsPaidFor`, `Handover.AHostThatIsListedAgainAtOnceWaitsToo`.
