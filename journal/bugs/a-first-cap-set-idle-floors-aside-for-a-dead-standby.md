# A first cap set idle matchers' floors aside for a dead standby

**Found by** a restored fault test of 0.3.0, in the simulator. No release had it.

**How it showed.** A standby and one host were dead when the budget was first cut, to 3.2 lanes. 1.27 lanes stayed stranded, where the host could spend 0.9.

**Cause.** The planner took the idle matchers' opening floors to have been lent to the standby by an earlier planner, though the cap had had no other.

**Fix.** A cap's first planner passes no floor on to a matcher that it has never heard.

**Cost.** None is known. A planner that takes over before those floors are lowered must still count them.

**Tests.** `SilentCell.ACutWithholdsOnlyForTheHostsThatMissedIt`.
