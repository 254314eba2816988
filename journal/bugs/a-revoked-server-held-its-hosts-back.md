# A revoked server held its hosts back

- **Found by** `test_a_revoked_server_stops_and_a_fourth_takes_its_vote`, in 2 of 15 runs on overloaded cores.
- **How it showed.** Under a cap, requests were refused about 5 s after a running server was revoked.
- **Cause.** The others closed its links before its drain was over. It then waited out its longest drain, and kept its hosts until they heard of the revocation.
- **Fix.** Servers list a revoked server's certificates 1.5 s after they hear of its revocation, each by itself, with no need of the store.
- **Cost.** Its keys work 1.5 to about 4 s longer. It has the authority's key anyway.
- **Tests.** That test, which shows the race only now and then.

To cut its drain short after 1 s lost: that failed a request in two runs of six.
