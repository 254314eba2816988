# Matchers that restarted beside a silent heir got nothing

**Found by** the project's own fault tests, in the simulator.

**How it showed.** Four of five cells returned after a restore, and none was ever granted a lease.

**Cause.** The planner's counts summed to 1.78, so it admitted no host.

- A matcher whose heir cannot revoke its predecessor's wills counted for its whole old floor, though it held none and heirs could lend a quarter of it.
- The planner also took that floor for lent, and counted it again for each matcher that returned.
- It bounded what heirs could lend by the new process's spread, and not by the old one's.
- The wait for the heir had no end, not even after the floor's 15 minutes. This was found by reading.

**Fix.** After an escrow's term, such a matcher counts only for what it holds and what heirs may lend on the old terms. If that covers the roll's missing hosts, nothing is taken for lent. The wait ends with the floor's term.

**Left.** The missing hosts' spread stays unspent, since the heir may be serving them. `*ItsStandbyMayBeFeeding*` has another cause: a new planner counts the silent standby for a whole lease, for 6 s.

**Tests.** `*LeavesEachCellThatStarts*`, which now refuses nothing, and `Estate.IsSettled*`.
