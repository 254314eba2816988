# A refill chose between two histories

**Found by** a review of the store's design.

**How it showed.** A store that had lost a change took another. When the first one's holder returned, one of the two was dropped, and only the history said so. That could lift a budget cut.

**Cause.** The refill kept the store's policy, or the one that was changed last by the operators' clocks.

**Fix.** It writes only a copy that has every change of all others. Otherwise coordinators stop writing and page, and [an operator chooses](../forks-and-restores.md).

**Tests.** `tests/control/lost_store_test.cc`.
