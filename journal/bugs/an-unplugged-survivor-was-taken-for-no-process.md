# A coordinator whose cable was pulled was taken for one that had not started

- **Found by** an independent, model-run check of the store's fixes.
- **How it showed.** Beside an emptied store, a restarted coordinator began a new fleet, and shut out the survivor that held the policy.
- **Cause.** Any attempt that failed within a second counted as finding no process. So did "no route to host", which an Ethernet gives every 3 s.
- **Fix.** A connector goes on trying an unreachable address for 1.25 s, unless some address of the name has refused it. That error is reported so
  much later. Since [a later fix](a-hidden-survivor-was-taken-for-no-process.md), no failure counts as finding no process.
- **Test.** `ConnectorTest.OnlyARefusalFailsAtOnce`.
