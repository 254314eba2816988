# A rollback after a refill undid every change since the old disk

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** One `policy rollback` lifted a budget cut, a drain and a floor. `rollback N` and `show N` of a lost version gave an older
policy.

**Cause.** They took the history's next entry down for the version before.

**Fix.** `admin/history.cc` follows each change's link to the one before. Where a refill or restore has none, it goes on only if both sides hold
one policy and no remembered change lies between. Otherwise the command exits with 2. A plan's version just below such a break is refused too, as
it cannot be told from a lost one.

The commands of earlier releases still went wrong. So a coordinator now makes the same check for them, and refuses them the policy of a version in a gap.

**Test.** `HistoryTest.*`, `LostStore.GivesTheRollbackOfAnEarlierRelease*`, and `test_a_rollback_after_a_refill_does_not_go_back_to_the_old_disk`.
