# A vote went to a server that could not use it

- **Found by** an independent, model-run check of servers.
- **How it showed.** A third server whose HTTP port was taken got its vote and exited. No change was taken, and it could not be revoked. A server that died just then did the same.
- **Cause.** Answering on the join port was enough for a vote, and a revocation needs the store, which waits for all new members.
- **Fix.** A vote needs running roles and room on the disk, and `--prepare` checks the HTTP port. `tariff machines recover --accept-loss` revokes a silent voter with which the store's log was never shared, and status names that step.
- **Cost.** Growth begins up to 2 s later.
- **Tests.** `test_each_mistake_in_joining*`, `test_a_voter_that_dies_as_it_gets_its_vote*`
