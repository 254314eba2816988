# A host that had waited a minute joined up to 6 s late

- **Found by** an independent, model-run check of the gateways' fixes, before release.
- **How it showed.** After a rollback, the last of three hosts answered 3 s later. Before the [back-off](refused-node-never-backs-off.md) that took 0.2 s.
- **Cause.** A host that the policy lacked was refused at each attempt, so it backed off to 5 s.
- **Fix.** After 2 s of refusals, which make both logs say why, the matcher leaves the link open and unread. It closes it when a version has a place for the host, which dials
  again at once. The same script now takes 0.08 s.
- **Test.** `WaitingHosts.*`.
