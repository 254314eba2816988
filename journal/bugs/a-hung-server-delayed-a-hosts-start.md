# A hung server of optional models delayed a host's start

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** Two optional models were on a server that said ready, and answered no run. The host served nothing for 40 s, where the manual says 5.
- **Cause.** At the start, one thread checked all models in turn, and looked at the time only between whole rounds.
- **Fix.** The start uses the thread of each server, as later looks do, and stops waiting for them after 5 s.
- **Cost.** A host may begin without a sound model whose first run takes longer. It takes that up when it has passed.
- **Test.** `test_nor_does_it_keep_a_host_from_starting`
