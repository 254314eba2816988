# A coordinator behind a firewall was taken for one that had not started

- **Found by** a model-run reading of the code.
- **How it showed.** Beside an emptied store, a restarted coordinator whose colleague's address refused connections began a new fleet after 4 s. A survivor behind such a
  firewall, or under a name that was gone, was then shut out with the only copy of the policy.
- **Cause.** So that a new fleet could start with some of its coordinators, an address that failed at once counted as having no process.
- **Fix.** That guess is gone. The first policy waits until every coordinator in `--peers` has said that it has no version. A provisional fleet that a survivor could overrule
  was weighed: a restarted host would serve its version 1, which is a version that falls.
- **Cost.** Coordinators still start in any order, but a new fleet serves only once the last one runs. A script must not wait for one's `ready` before it starts the next.
- **Tests.** `EmptiedStore.GetsAFirstPolicyOnlyOnceTheLastCoordinatorHasStarted`, `test_an_empty_store_gets_no_first_policy_while_a_coordinator_rejects_connections`.
