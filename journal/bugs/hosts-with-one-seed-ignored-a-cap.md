# Hosts with one seed ignored a cap

**Found by** an independent, model-run check of restores and caps, on real processes.

**How it showed.** Eight hosts were started with `--seed 1`. Under a cap of 2 lanes they spent 6.3 to 6.8, and `--wait` said that the cap was in force.

**Cause.** A session's id came from the seed alone. The matcher kept one session for all eight hosts, and gave each of them its whole part.
A host's vows and default name, a matcher's process id and a coordinator's series of rolls had the same flaw.

**Fix.** All five come from `ProcessSeed`, which hashes the random secret that each real process already draws. `--seed` still steers choices that need not be unique.
A simulated node has no secret and keeps its seed, so runs still repeat.

**Cost.** None.

**Test.** `test_hosts_that_share_a_seed_keep_to_a_cap`.
