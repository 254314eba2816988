# A backup that could not ask a coordinator hid lost changes

- **Found by** the author of [an earlier fix](a-backup-hid-or-erased-lost-changes.md), who left it open. An independent, model-run check of backups found the case of an empty store.
- **How it showed.** The store had an old disk, and a coordinator knew that. A backup without an operator's key exited with 0, and lacked an acknowledged cut.
  So did one of an emptied store, while restarted coordinators waited for the one that held the policy.
- **Cause.** Only coordinators can tell that the store has gone back, and they kept that to themselves.
- **Fix.** After each read that finds the store behind or empty, a coordinator writes the number and mark of the version that it found under a key of its own. A backup fails if its database is at that very version,
  or lists routers or hosts that hold a lost change. It also fails below the version of a coordinator that it could ask, which may not have read the store yet.
- **Cost.** One more entry in the store's log for each such read. `--accept-loss` now takes the place of leaving the coordinators out, for an operator who wants a copy anyway. Coordinators of 0.4.0 leave no mark.
  A new fleet has no backup between the start of its first coordinator and that of its last.
- **What is left.** [Nobody has noticed yet](../limits-of-the-control-plane.md#a-backup-cannot-know-what-nobody-has-noticed), or coordinators that never had the change write on, and so end each mark.
  A second such check showed the latter on real processes, and `test_nor_after_a_coordinator*` is expected to fail for it. Only a lasting mark would close it, which is the last option below. It was not built.
- **Tests.** `test_nor_is_one_taken_without_an_operators_key`, `test_an_empty_store_gets_no_first_policy*`, `Backup.FailsWhileTheStoreIsKnownToLackAVersion`

These lost on paper:

| option | why |
| --- | --- |
| Fail whenever no coordinator answers. | The backup job that 0.4.0 documents has only the members' addresses, and would always fail. |
| Mark the change that is lacking, until a version has it. | It would stop all backups for good once that change's holder was gone, or a new fleet used the store. A mark of one version ends by itself. |
