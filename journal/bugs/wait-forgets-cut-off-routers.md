# `--wait` forgot routers that were cut off

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** `drain --wait` said "in force" while a cut-off gateway and matcher went on feeding the host. It took a restart of the
coordinator, or ten minutes.

**Cause.** A silent matcher counted as having the oldest version of the gateways that this process remembered.

**Fix.** Each version holds how many gateways a region has had at once, up to the policy's figure, and a missing one counts as version 0. The
policy's figure alone would not do: it is 2 by default, so beside a dead standby a fleet with one gateway would wait for ever.

**Test.** `Unheard.NoChangeIsInForceBesideACutOffMatcherAndGatewayThatARestartHasForgotten`,
`Unheard.ADeadStandbyAloneHoldsUpNoChangeAfterARestart`.
