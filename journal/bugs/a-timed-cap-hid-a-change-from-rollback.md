# A cap's start or end hid the last change from a rollback

**Found by** an independent, model-run check, by reading.

**How it showed.** An operator made a change, a timed cap began or ended, and the operator ran `tariff policy rollback`. It exited with 0, and the change stayed.

**Cause.** The planner's step was the last change that made a difference. To undo that does nothing, since the clock makes the step again.

**Fix.** A rollback passes over those steps, and leaves out the caps that they ended.

**Test.** `test_a_rollback_passes_over_the_start_and_the_end_of_a_cap`.
