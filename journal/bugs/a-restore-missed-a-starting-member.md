# A restore missed a member that was starting

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** On a busy machine, `store restore` within a second of the members' start exited 4 five times of five. By reading, `recover` would
have counted such a member as missing.

**Cause.** A node that starts on a busy machine first [pauses](a-restart-takes-the-survivors-cores.md) for up to 1.5 s, and a guard does not listen
meanwhile.

**Fix.** Both commands wait 3 s for a member that does not answer, so they take that much longer beside one that is gone.

**Tests.** `Restore.WaitsForAMemberThatHasYetToListen`.
