# The fence locked hosts out (partly open)

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** Hosts were cut off for 12 s, and all coordinators died 9 s into that. Every request was refused after the cut had healed. So it was if the standby had been cut off, and the working matcher died later. Release 0.4.0 serves in both.

**Cause.** A host took no work from a matcher that lost the coordinators over 7 s before or after it did. The earlier of the two may have been replaced and dropped from the census, and nobody would then make up for a cut that they miss.

**Fix.** Such a pair now works if the census is sure to keep both. That takes two things.

- Nobody was dropped in between. The row has a generation, which the planner raises before it drops a node. It then waits until all heard matchers have had that for 3 s. A node keeps the generation with which it lost the coordinators.
- The later of the two did not fall silent alone. When coordinators die, all matchers lose them together, so the host looks for a second matcher that did. The census marks a node that fell silent with a matcher, and keeps it with the earlier nodes of its generation.

| option | why it lost |
| --- | --- |
| No fence in a fleet without a cap. | The same nodes see the same if the coordinators are only cut off, have replaced them, and make a first cut. That is [the overspend](silent-hosts-were-forgotten-at-a-cut.md) which the fence prevents. |
| Generations alone. | A dead host would keep every matcher that crashes later, for good. `Census.ADeadHostKeepsNo*` forbids that. |
| Remember dropped nodes for a while, in place of generations. | A new planner cannot tell which silent nodes fell silent alone. It would either miss a pair, or keep nodes for good at each restart. |
| A longer term than 7 s. | It moves the limit, and each crash then costs depth for as long. |

None of those was built.

**Cost.** A replaced node can cost one more version. While all matchers are heard, a replaced host waits up to a minute for a plan to carry that, and stays counted until then. Nothing is dropped while the store is down.
If two matchers crash together and are replaced under new names, a dead host of their generation keeps them in the census until you retire them.

**Still open.** The pair is fenced if a node of the region was replaced in between, or if the host has heard only one matcher. A generation for each node would narrow the first, but the row has no ids of hosts.
Under a cap, both cases still refuse everything until a planner is back. There the hosts have lost their floor, or their wills no longer name the standby (`KnownBugOfTakeovers.*`).

**Checked** on real processes: without a cap, both cases now refuse 0 of about 1,500 requests, where they refused all.

**Tests.** `Fence.Lets*`. `UnconfirmedCut.IsMadeUpForIfBothMatchersJoin*` spends 5.07 of a cap of 5, and 7.29 if the census does not keep the pair.
`Census.CountsEveryHostThatTheFenceLetsWork*` sets the real fence against the real census, and passed on 100,000 seeds. Its first runs found [an older gap](../census.md#what-is-still-missed), which it now avoids.
`KnownBugOfLostMatchers.*AreFencedOut` is expected to fail. `model/census.pml` has no replacements, so it does not check this.
