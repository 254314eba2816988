# A rollback undid the wrong change, or nothing

**Found by** independent, model-run checks of the history and of teams.

**How it showed.** Each of these exited with 0:

- After a `retire`, or a drain that had ended, it removed the power cap that came before: 1.7 and 3.3 lanes under a cap of 1.2.
- After a timed cap's end, or with a version, it left a staged change running, and the planner promoted that.
- Behind a staged change that had ended, it changed nothing, however often it was given.
- It drained a repaired host again, and brought a removed product back without its weight and share.

After a freeze, a thaw and an idle `apply`, `rollback --product` and `--if-version` failed for no reason.

**Cause.** An undo guessed the last change from the differences between whole policies, and applied the earlier policy exactly. But a `retire` is not in the policy, drains ended in plans without an entry,
and an apply cannot touch a rollout. A thaw left an empty table, which the digest saw and the differences did not.

**Fix.** Every edit of the policy is now an entry with a kind, a drain's end too. An undo picks one entry, and puts back only what that altered. If nothing of it stands, the undo fails, and does not move on to an earlier one.
A rollback's request says that it is one, and aborts the rollouts that its target lacks.

**Cost.** Some rollbacks that exited with 0 now exit with 2, and need a version.

**Tests.** `Commands.AnUndo*`, `Commands.ARollback*`, `Commands.AProduct*`, `RandomCommands.AnUndoInverts*`.
