# A restart just after a revocation waited for the revoked server for good

**Found by** an independent, model-run check of servers, in 13 runs of 13.

**How it showed.** A voter restarted 2 to 7 s after another was revoked. Changes stopped, and no command helped.

**Cause.** The restart made a generation that was not complete, so the coordinators waited to hear the revoked member. They could not take up the store's recovery without it, and a restore was refused until they had.
If both restarted, neither opened its folder, since a recovery lacks no change, and so neither was heard.

**Fix.** A server tells its coordinator who is revoked, and nobody waits to hear those. A coordinator opens its folder beside a bare restore. `tariff policy restore` works on a recovery that cannot be taken up, and status names it.

**Cost.** None.

**Test.** `Recovery.WaitsForNoMemberThatIsRevoked`, `Recovery.IsTakenUpAfterARestartOfEverything` and `Recovery.WaitsAfterARestart*`.
