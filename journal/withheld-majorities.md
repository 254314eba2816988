# Why majorities were withheld twice

[Majorities](majorities.md) and [hosts' claims](host-claims.md) close four ways to lose a change or lower a version. They were whole at commit a51e49ce, and the next commit took them out, because twelve fault tests failed.
They were whole again at 12cfb5e1, with mends for the faults behind those tests, but one test still failed. They are now in the product. All figures are simulated.

## Short callers in a nearly full fleet

`ShortCallers.AreRefusedNoMoreOftenForALongPolicyInANearlyFullFleet` wants no more refusals under a policy of 1,000 ms than under one of 140. Callers give 140 ms in both. At 12cfb5e1 it got 28 and 25.
It is unchanged and passes now, but **it is still a coin toss**, and any change of timing draws it again.

| seeds 6 to 35, at 12cfb5e1 | refusals | of those, timed out | seeds with none | most on one seed | blocks of five that miss |
| --- | --- | --- | --- | --- | --- |
| policy of 140 ms | 179 | 1 | 20 | 57 | |
| policy of 1,000 ms | 126 | 28 | 6 | 26 | 3 of 6 |
| the same, with the margin below | 107 | 16 | 9 | 22 | 3 of 6 |

**A short request was admitted with no margin.** A host drops the margin for the way back when less than a patience is left. It took that from the policy, 150 ms, and not from the caller, 23 ms.
The matcher now passes the caller's timeout on, and the host goes by it.

**Copies of queued requests feed the queues.** This is most of the refusals, and is not mended. A baseline that has waited for half of its time is copied to the other region, which has room for a moment. Both copies then run.
In each spell of refusals, 10 to 20% of the requests ran twice, in a fleet with 10% to spare. In calm spells about 1% did. We had blamed a load that is 25 ms old, which only starts such a spell.

We tried one rule: while a request waits in a crowded queue, room in a region that was crowded in the last 3 s is no reason for a copy. On seeds 1 to 15 it left 1 refusal under the short policy and 11 under the long one.
So the test would then fail, and rightly. Under the long policy twice as many requests are still resent, and most of the 11 are baselines that end a few milliseconds too late. The rule is not in the product until that is traced.

## Known bugs that no longer showed on their seeds

Four expected failures rested on chance, and the new timing hid their bugs. None of the bugs is mended. Each successor keeps its limit, and stops at the first seed that shows the bug.

| test | its own case now shows it on | successor | that shows it on |
| --- | --- | --- | --- |
| `KnownBugOfOneCall.ATwentyfoldSlowdown*` | 0 of 48 runs | The same two runs, and then 250 requests a second, where calls are deeper. | 12 of 16 runs |
| `KnownBugOfOneCall.ASlowHostRefuses*` | 0 of 24 seeds | The same run, and then a twentyfold slowdown. | 7 of 24 seeds |
| `KnownBugOfOneCall.WithoutSecondCalls*` | not its own seed | The same run, and then the same faults on other seeds. | 6 of 8 seeds |
| `KnownBugOfChance.BaselinesThatAlmostFill*` | 4 of 120 seeds, at 12cfb5e1 | The same seeds, under a cut of 0.072 for 0.074. A run counts only if the cut would pay for each baseline once. | 4 of 20 seeds |

The last is the storm of copies again. A seed refuses either about none or over 100, and in the one that we traced a tenth of the requests ran twice. A burst of 150 requests in a tenth of a second did not provoke it, and nor did a steeper rise.

## Tests that pass, but miss on other seeds

Any change of timing draws these again. [Split shards](split-shards.md) and [lucky tests](lucky-tests.md) have the causes. Their rates are from before the three mends below.

| test | misses |
| --- | --- |
| `Subleases.HostsThatGoBack*` | 10 of 48 |
| `Subleases.HostsDoNotLeave*` | 3 of 48 |
| `*LeavesEachCellThatStarts*`, `SilentLink.CostsNoAnswer*`, `Subleases.AMatcherThatDiesOrStops*` | 1 of 48 each |
| `KnownBugOfHandOver.ABaselineWhose*` | about 2%, by calculation |

## The last mends

| test | cause | mend | misses before | after |
| --- | --- | --- | --- | --- |
| `Heirs.ThePlannerMayDie*` | While baselines queue, a crew keeps its mean share. After a failover that was still the dead matcher's, so on a floor 12 hosts became 6. A second later the crew grew back, and the move idled what baselines needed. | A crew that has just joined keeps its size. | 6 of 10 seeds | 0 of 24 |
| `KnownBug.DrainingABusyRegionNear*` | A drained host passed for silent until its next beat, up to a second later. Its matcher went on asking for the floor in its escrow. | No floor waits for a drained host. | 3 of 24 | 0 of 32 |
| `StillSlowClass.*` | A slow host states the policy's pace when it wants another try. Three reports in a row caught it doing so, which the planner takes for a recovery. | A pool that was slow is reported so while its tries find it so. | 1 of 56 | 0 of 56 |

- **A crew** that has to grow on a tight floor for another reason still idles as much. No test shows that now.
- **The drain** now refuses 63 requests on average where it refused 233, and its last one at 0.43 s and not at up to 1.27 s, on 16 seeds. The lease and the grant's trip are left, so the known bug stands.
- **The slow class** misses too seldom for that count to show much. On 16 seeds, two reports in a row had the policy's pace 3 times, and now never do. One longer spell, as the class first lost its budget, is the same in both, and we did not trace it.

**Wrong guesses.** That the crew was too thin: twelve thin shares refuse nothing, and the move did. That the planner had forgotten the slow class's other scorers. That its probing host was idle and in debt: its spend was that of two baselines a second.

## Why they were first taken out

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

The bugs that majorities brought are in [the last review](review-of-replaced-tests.md#the-review-before-majorities-landed).
