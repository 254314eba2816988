# An apply brought back a cap that had ended

**Found by** an independent, model-run check of teams.

**How it showed.** Each `apply` of a file that was saved during a cap stored that cap again, and it bound until the planner removed it.

**Cause.** Only `cap set` looked at the end.

**Fix.** `apply`, `diff` and rollbacks leave such a cap out, and the command says so.

**Tests.** `Commands.AFileDoesNotBringBackACapThatHasEnded`.
