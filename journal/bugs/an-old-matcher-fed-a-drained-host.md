# A matcher of 0.4.0 fed a drained host that no cell listed

- **Found by** the author of [an earlier fix](old-nodes-could-not-take-a-new-policy.md), who left it open.
- **How it showed.** A drained host was stopped, taken out of its cell and started again. It got work.
- **Cause.** Such a matcher knows only the drains that cells list. The edit was rejected only while the host ran.
- **Fix.** It is rejected whenever such a matcher runs in the host's region. The host itself cannot refuse, since its signed slice has no drains.
- **Cost.** To remove a drained host before the matchers are upgraded, stop it and undrain it first. A matcher that is rolled back after the edit, or was down during it, still misses the drain.
- **Test.** `test_old_routers_neither_lose_a_drain*`, which had expected that edit to pass. `test_a_matcher_that_returns_with_the_last*` is expected to fail.

These ways to mend the rest lost on paper:

| option | why |
| --- | --- |
| Reject the edit while any matcher of the region is silent. | Nothing stores a matcher's release. So a fleet that is wholly upgraded could not drain an unlisted host during a fault, and a rollback would still miss the drain. |
| Coordinators give no read to such a matcher. | A rollback of all of a region's matchers would then stop the region. |
| The stored policy goes on listing the host in a cell. | Nodes of 0.4.0 would count its lanes, and so read a budget's share as more than it is. |
