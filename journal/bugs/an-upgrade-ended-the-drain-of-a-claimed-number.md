# An upgrade from 0.3.0 put a drained host back to work

- **Found by** an independent, model-run check of the policy's history.
- **How it showed.** A drained host of `--number any` served again once it was upgraded, while status still listed the drain.
- **Cause.** The drain names the number that the host had claimed, and the host is now named after its machine. 0.3.0 stored a hash of the host's machine and addresses with the drain, and the migration discarded it.
- **Fix.** The state keeps those hashes for as long as their drains last. A host states its hash, and its matchers keep it drained until an operator undrains the former name. Of hosts with one hash, only as many are drained as were before.
- **Cost.** Eight bytes in a hello. As in 0.3.0, a host whose `--bind`, `--http`, `--ledger` or ranker's address changes is another host.
- **What cannot be fixed.** The check's own script uses `--ranker fennel`, for which 0.3.0 stored no hash. Nothing then says which process had the number, so that script still finds the host at work: `test_so_does_one_that_runs_the_stand_in`.
- **Test.** `FormerDrains.*`, `test_a_host_that_had_claimed_its_number_stays_drained`
