# A restore brought back a cap that had ended

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** A backup was made during a timed cap, and restored after its end. Each of 8 restores refused 9 to 44 baselines, at 500 requests a second, until the planner removed the cap.
- **Cause.** A restore took the copy's caps as they stood, while `apply` and `rollback` first bring them to the present. It likewise lifted, for a moment, a cap that had begun since.
- **Fix.** Both `store restore` and `policy restore` go through `AdvancePowerCaps`.
- **Cost.** The history has no entry for such a cap's start or end, as after `apply`.
- **Test.** `Restores.ABackupBringsBackNoCapThatHasEndedAndLiftsNoneThatHasBegun`
