# Two drains at once stopped all service

**Found by** an independent, model-run check of restores.

**How it showed.** `tariff drain east` and `tariff drain west` ran together. Both exited with 0, and every request was refused.

**Cause.** Only the command knows the running hosts. It checked its change against the policy that it had read, and the coordinator applied it to a later one. For the same reason, a change that failed the
command's own trial, and so skipped its forecast, could succeed at the coordinator.

**Fix.** The coordinator takes a change only on [the policy that was checked](../conditional-changes.md). The loser checks again, and is rejected.

**Tests.** `test_two_drains_do_not_stop_all_service`.
