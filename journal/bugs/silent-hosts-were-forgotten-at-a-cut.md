# Silent hosts were forgotten at a cut

**Found by** independent, model-run checks of leases and of restores, on real processes, and by the project's own tests.

**How it showed.** Hosts that were cut off with a matcher and a gateway missed a cut, and nobody made up for them.

| what else happened | spend, as a part of the cap |
| --- | --- |
| Nothing: they had moved to a standby behind the partition. `--wait` said that the cut was in force. | 1.25 to 1.39 |
| The coordinators restarted before a first cut. | 1.42 |
| They restarted after a later cut. | 1.14 |
| The matchers restarted across the cut, and again behind the partition. | 1.36 to 1.45 |
| A raise had just crossed the partition, and was rolled back. | 1.2 to 1.3 |
| No matcher was heard as the first cap was set. Nobody then had a floor either, so most requests were refused for 5 s. | 1.3 |
| 15 minutes passed. | 1.45 |
| The cap was set while cells of release 0.3.0 still ran. | not measured |

**Cause.** What silent hosts could spend was guessed from the planner's memory: a matcher's last report, its last holding, the loosest cap that this process had seen, and token floors that ended like real ones.

**Fix.** A [stored census](../census.md) replaces all four. A first cut that hears nobody divides its floors by the stored names and lanes.

**Cost.** A matcher that dies together with hosts, and misses a cut, costs depth until it returns or is retired. Until then `--wait` exits with 6, also for later changes. A region's row takes some 50 bytes, and 25 for each matcher. Nodes that come or go can cost a version.

**Tests.** `UnconfirmedCut.*`, `Census.*`, `SilentPart.ThatNoCoordinatorHasHeard*`, `FormerAllowances.*` and `model/census.pml`.
