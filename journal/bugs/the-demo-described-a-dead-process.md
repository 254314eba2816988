# The demo described a dead process

**Found by** an independent, model-run check of the demo.

**How it showed.** After a node had restarted, the file of `--describe` kept its old process id, which another process could get.

**Cause.** The file was written once.

**Fix.** It is written again whenever a node dies or restarts. A dead node has the id `null`.

**Cost.** None.

**Tests.** `test_the_demos_description_follows_a_node_that_dies_and_restarts`.
