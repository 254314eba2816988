# A named cap grew with the expected hosts

**Found by** an independent, model-run check of what rankers spent.

**How it showed.** A region had a cap of 0.5, which came to one lane. A file that expected twice the hosts was applied, and the command said that it kept the cap. The region then spent 2.01 lanes.

**Cause.** The rule that holds a budget at its lanes looks past named caps, and nothing did the same for them.

**Fix.** An `apply` turns such a cap's share into its present lanes, and says so.

**Test.** `test_a_cap_does_not_grow_with_the_hosts_lanes`.
