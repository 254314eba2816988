# A matcher that died with the planner stopped its region

- **Found by** a simulated fault test.
- **How it showed.** A small region under a cap refused everything for 7 s, and lost its floor for 15 minutes.
- **Cause.** Only the old planner knew which hosts that matcher had, and how large its lease was.
- **Fix.** The coordinators keep rolls for the next planner. See [double faults](../double-faults.md).
- **Tests.** `Rolls.*`.
