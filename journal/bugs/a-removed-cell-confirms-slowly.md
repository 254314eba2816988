# A removed cell confirms slowly, and a half-empty one gets nothing from pledges (open)

**Found by** an independent, model-run check of keys, moves and the ledger.

**How it showed.** `apply --wait` took 10.4 s to remove a sound cell, where 0.2.0 takes 0.6 s. With one of two coordinators down it exited 6. And an
autoscaled cell with 4 of 8 hosts refused everything after both matchers restarted without a coordinator.

**Cause.** Both come with pledges. A removed cell drops its hosts, which so never state the version, and their pledges must run out. With half of the
coordinators down no version is firm. A restarted matcher needs most of the listed hosts, since it cannot tell a vacant number from a host that is
cut off.

**Fix.** None was tried. The wait is true: a cell that is stopped sooner keeps its hold. Pledges stay, since without them no such cell serves.

**Tests.** `KnownBugOfHandovers.ARemovedCell*` and `KnownBug.MatchersThatRestart*HalfEmpty` are expected to fail.
