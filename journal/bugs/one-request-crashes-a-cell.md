# One request that crashed a ranker took every host of the cell

**Found by** an independent, model-run check of the rankers' interfaces.

**How it showed.** One request, sent once, killed 30 of 30 hosts within its deadline.

**Cause.** An attempt whose link had closed did not count against the limit of four.

**Fix.** A request counts the nodes that died while they held it, and gateways and matchers pass the count on. At three it is refused with
`RANKER_FAILED`, which no hop retries. So that a dying rack does not condemn sound requests, a node that was gone before the request reached it does
not count, and the third try [waits](a-dying-rack-condemned-sound-requests.md). An attempt that timed out now counts among the
four even after its link has closed.

**Tests.** `HostRule.ARequestThatThreePeersDied*`, `HostRule.ARequestOutlivesARack*`, `OneGateway.ARequestThatHostsDiedHolding*`,
`Poison.ARequestThatCrashesRankers*`.
