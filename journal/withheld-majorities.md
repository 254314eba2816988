# Why majorities are withheld, and what still fails

[Majorities](majorities.md) and [hosts' claims](host-claims.md) close four ways to lose a change or lower a version. They were whole at commit a51e49ce, and the next commit took them out, because twelve fault tests failed.
They are whole again at 12cfb5e1, with mends for the faults behind those tests, but **that commit is not in the product**: one test still fails there. All figures are simulated, and of that commit.

The history holds 12cfb5e1 by a merge that took none of its changes. To bring it in, cherry-pick from `git merge-base 12cfb5e1 44850c56` on. Only "Lend no matcher's floor to another's guests" is already in.
The product has since changed how [a busy host](host-speed.md) plans, which draws some runs again. So land it before any other change of timing.

## The test that fails

`ShortCallers.AreRefusedNoMoreOftenForALongPolicyInANearlyFullFleet` gets 28 refusals under a policy of 1,000 ms and 25 under one of 140, and wants no more under the first. Callers give 140 ms in both.

| seeds 6 to 35 | refusals | of those, timed out | seeds with none | most on one seed | blocks of five that miss |
| --- | --- | --- | --- | --- | --- |
| policy of 140 ms | 179 | 1 | 20 | 57 | |
| policy of 1,000 ms | 126 | 28 | 6 | 26 | 3 of 6 |
| the same, with the margin below | 107 | 16 | 9 | 22 | 3 of 6 |

So the long policy refuses no more in all, but on more seeds, and the test is a coin toss. We traced two kinds of refusal.

- **Both regions are full for a moment,** under either policy. East's gateways send their overflow west by a load that is 25 ms old. West then refuses by value, and so does east on the request's return. This is most of them.
- **A short request is admitted with no margin.** `HostRole::Begin` drops the margin for the way back when less than a patience is left, and takes that from the policy: 150 ms, and not the caller's 23. The answer then reaches the matcher 1 to 3 ms late.
  For the last row, the matcher passed `short_timeout` on and the host went by it. That is right, but the gain is within chance and it changes every run with short callers, so it is not in the tree.

Equal rates would still miss half of the time. The test passes for good only if the first kind is mended, or if a reviewed successor leaves room for chance. The bug that it guards against refused over 300 under both policies.

## What has been run

Of the 831 tests in `failures_test`, the other 830 pass. 197 of them ran on the last code, with those of slow classes and heirs among them. The rest ran one commit earlier, before a matcher remembered a slow pool for three reports.
Of the unit tests, only `MatchersPools.*` ran after the last mends.

**Not built or run since the last rebase:** the other simulations (`budget_test`, `check_test`, `control_test`, `handoff_test`, `learn_test`, `sim_test`, `stage_test`), the daemons, the tests on real processes, and anything with GCC. Run those first.

## Tests that pass, but miss on other seeds

Any change of timing draws these again. [Split shards](split-shards.md) and [lucky tests](lucky-tests.md) have the causes. Their rates are from before the three mends below.

| test | misses |
| --- | --- |
| `Subleases.HostsThatGoBack*` | 10 of 48 |
| `Subleases.HostsDoNotLeave*` | 3 of 48 |
| `*LeavesEachCellThatStarts*`, `SilentLink.CostsNoAnswer*`, `Subleases.AMatcherThatDiesOrStops*` | 1 of 48 each |
| `KnownBugOfHandOver.ABaselineWhose*` | about 2%, by calculation |
| `KnownBugOfChance.BaselinesThatAlmostFill*` | under 1%, by calculation |

## The last mends

| test | cause | mend | misses before | after |
| --- | --- | --- | --- | --- |
| `Heirs.ThePlannerMayDie*` | While baselines queue, a crew keeps its mean share. After a failover that was still the dead matcher's, so on a floor 12 hosts became 6. A second later the crew grew back, and the move idled what baselines needed. | A crew that has just joined keeps its size. | 6 of 10 seeds | 0 of 24 |
| `KnownBug.DrainingABusyRegionNear*` | A drained host passed for silent until its next beat, up to a second later. Its matcher went on asking for the floor in its escrow. | No floor waits for a drained host. | 3 of 24 | 0 of 32 |
| `StillSlowClass.*` | A slow host states the policy's pace when it wants another try. Three reports in a row caught it doing so, which the planner takes for a recovery. | A pool that was slow is reported so while its tries find it so. | 1 of 56 | 0 of 56 |

- **A crew** that has to grow on a tight floor for another reason still idles as much. No test shows that now.
- **The drain** now refuses 63 requests on average where it refused 233, and its last one at 0.43 s and not at up to 1.27 s, on 16 seeds. The lease and the grant's trip are left, so the known bug stands.
- **The slow class** misses too seldom for that count to show much. On 16 seeds, two reports in a row had the policy's pace 3 times, and now never do. One longer spell, as the class first lost its budget, is the same in both, and we did not trace it.
- **`BaselinesThatAlmostFill*` is not mended.** None of its 30 seeds refused, but 4 of the next 90 did: 1, 1, 3 and 79 requests. Without majorities, 30 seeds had none either. The test now searches 150 seeds and stops at the 50th, which takes minutes. That change has not been reviewed.

**Wrong guesses.** That the crew was too thin: twelve thin shares refuse nothing, and the move did. That the planner had forgotten the slow class's other scorers. That its probing host was idle and in debt: its spend was that of two baselines a second.

## Why they were taken out

A version now reaches routers a save and a round trip later, and each simulated fleet has one more coordinator. So every simulated run takes another course, as if it had another seed.
We ran each of the twelve on many seeds of 0.5.0 too. Two causes were real, and were mended at a51e49ce: a cut that went to a standby, and a new planner that waited a tick too long. After that, the rates were alike.

| test | runs that miss, on 0.5.0 | with majorities |
| --- | --- | --- |
| `SecondFault.ThatClosesTheNearestRegion*` | 67 of 96 | 62 |
| `FullRegion.SeldomRefusesAsItFills` | 27 of 40 blocks of seeds | 29 |
| `KnownBugOfHandOver.ABaselineWhose*` | 51 of 96 | 53 |
| `SilentAtARestore.ALaterCut*/BothForget` | 45 of 96 | 44 |
| `WarmHosts.*RegainTheirLiftOverSeeds` | 28 of 64 seeds | 28 |
| `KnownBugOfSilentCells.LeavesEachCell*` | 23 of 96 | 27 |
| `KnownBugOfSilentCells.NotEvenBaselines*` | 57 of 288 | 48 |
| `Subleases.HostsDoNotLeave*` | 118 of 900 | 95 |
| `Subleases.HostsThatGoBack*` | 33 of 200 | 39 |
| `SilentLink.*` | 225 of 1,500 short cuts | 239 |
| `ShortCallers.PassAQueue*` | 3 of 24 groups of seeds | 3 |
| `Subleases.AMatcherThatDies*` | 7 of 1,000 | 11 |

So these tests passed by the luck of their seeds. We replaced them by tests over many seeds, with limits taken from 0.5.0's rates, and all 1,674 simulations passed.
But a wrong fault test may only be replaced by one as strict, and [the review](review-of-replaced-tests.md) found ten of the twelve weaker: they let real faults pass that the old ones forbade on their seed.

### Options then

| option | outcome |
| --- | --- |
| Keep the weaker tests. | Against that rule. |
| Limits with no room for chance. | As strict, and as likely to fail by chance. The table makes it very unlikely that all would pass, short of trying variants until they do. |
| Mend the faults that the other seeds show. | Right, and too long for the time that was left. Done since. |
| **Take majorities out.** | Chosen. Without them every one of the twelve passes as it was, but for `ShortCallers.*`, whose successor was found as strict and stays. |

Majorities have open bugs of their own: a version that falls after one name ran on two machines at once, hosts that wait while most folders are full, and a restore under new names while routers run.
