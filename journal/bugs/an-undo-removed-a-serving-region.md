# A plain rollback removed a region that had callers

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** `tariff policy rollback` exited with 0, and the region that the last change had added refused its callers.
- **Cause.** An undo is sent as an exact apply, and the check took that for the operator's `--exact`.
- **Fix.** The check goes by the flag.
- **Cost.** Such an undo needs `--force`.
- **Test.** `test_an_undo_does_not_remove_the_class_of_a_working_host`
