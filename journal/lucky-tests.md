# Four fault tests that passed by the luck of their seeds

[Majorities](withheld-majorities.md) shift the timing of every simulated run, and twelve fault tests then failed. For four of them, we traced the misses on other seeds to their causes.
All figures are simulated, with majorities.

| test | cause | mend | misses before | after |
| --- | --- | --- | --- | --- |
| `SecondFault.ThatClosesTheNearestRegion*` | Both last copies went to one region. | They go to two, and both peers are timed. | 10 of 200 seeds | 0 of 200 |
| | The test forgot that requests go to central. | A successor that asks where each baseline was. | 58 of 96 seeds | 0 of 200 |
| `WarmHosts.*RegainTheirLiftOverSeeds` | A cold region was planned as dear, and so stayed cold. | Regions share a pool's saving. | 28 of 64 seeds at or under 0.99 | 10 of 144, and at most 3 in a block of 8 |
| `FullRegion.SeldomRefusesAsItFills` | Hosts of a new fleet changed matcher under load. | They settle before they get work. | 53 refusals in 600 seeds | 1 |
| `KnownBugOfHandOver.ABaselineWhose*` | Its count is chance. | The successor from a51e49ce. | 53 of 96 seeds | about 2% of runs, by calculation |

## Two copies to one region

Europe and east stop together. A caller in europe tried both of its gateways, and after 50 ms sent its two remaining attempts to east's two gateways. Central was in reach, but got no copy.
The second copy now avoids the first one's region.

That alone left 2 seeds of 200, which refused requests sent 120 ms after the fault. A second copy takes over the request's timer, so nobody timed east, and every request went twice until the budget for guesses ran out.
Before, the wasted copy to east had timed it by accident. The first peer's zone is now probed when it is overdue.

**A wrong guess.** We had blamed the other misses on baselines that queue. In 200 seeds, every refused request from before the test's 80 ms had gone to central, which is 95 ms away. None of those had time to go again.
The successor keeps the 80 ms. An older request is excused only if it is from the last 100 ms, and the lanes' log shows that it first ran in central.
A first form that worked out when each baseline was due back excused too much. The table's 200 seeds were run with that form, and only the test's twelve with this one.

## A region that stayed cold

Each matcher reported its paces less what its caches saved. Seven seconds after west's return its mean saving was 0.33, and east's 0.55. So the planner sent the work that caches well to east, and the rest to west.
Up to 44% of the requests crossed, and west had little to warm it. The solver prefers the last plan's routes, so even a second of that lingers.

| the planner's saving, seeds 1 to 32 | lift regained | seeds above 0.99 |
| --- | --- | --- |
| each region's own, as before | 0.9907 | 19 |
| none, which [costs a point](warm-hosts.md#each-parts-own-gain) where regions differ | 0.9976 | 30 |
| its own, as a mean that does not start from 0 | 0.9941 | 23 |
| the same, with more weight on late stages | 0.9964, with a seed of 1.07 whose calm run swung | 25 |
| the fleet's hit rate, and its own saving on a warm item | 0.9941 | 25 |
| **the mean over the pool's regions, also before a matcher has measured one** | 0.9963 | 28 |

The last wins in the first second, when a new matcher knows of no cache at all. It has 0.990 of the lift back in the third second after the return, and 0.997 in the fourth. On 112 new seeds its mean was 0.998, with 106 above 0.99.
A matcher that sees no saving in 2,000 answers is planned cold, so a region without a cache is not flattered for long. Only a unit test covers that.

| share of the optimum in 26 calm seconds, three seeds | before, without majorities | after |
| --- | --- | --- |
| `platform/warm` | 0.9919, 0.9931, 0.9911 | 0.9924, 0.9926, 0.9908 |
| the same, with one class in each region | 0.9826, 0.9852, 0.9818 | 0.9819, 0.9849, 0.9820 |

**Open.** Regions that have no pool in common share nothing, and can still stay cold. Two of the 144 seeds regained only 0.956 and 0.974. In the first, west's price was two to four times east's, which the plan did not expect. We did not trace why.

## Hosts that move as the fleet fills

A new fleet's hosts attached by a partial list of matchers, and moved to their own up to 3 s later, in the first second of traffic. A host that moves under a cap has no sublease for up to 0.2 s.
It went on taking baselines, and kept them until they were due. By the time that its matcher warned, east was out of reach.
With the wait before such moves cut to 50 ms, as an experiment, 600 seeds had 1 refusal. With an early form of the real mend, in which new hosts follow the list at once, they also had 1. We did not trace those two.

**Open.** Any other move under a cap can still do this (`*AHostThatChangesMatcherUnderACap*`). A host could hand back a baseline that may bounce, if its last sublease does not pay for it. We did not try that.

## A count of held baselines

`ABaselineWhose*` is an expected failure, and so passed only if its seed had at most ten baselines held at the pause. The mean is about ten, and 16 seeds had from 4 to 21. Each was handed over within 170.3 ms, which is the promise.
Nothing in the product changed. The successor times 64 seeds, and keeps its limit on how many hold few.

## Two lost tests of admission

We ported two tests of 0.5.0 to the send window, with their delays and limits. The product fails both, so neither is in the tree.

| test | wants | gets |
| --- | --- | --- |
| `DepthCreepsBack*` | all depth back 1.5 s after a shortage | 0.96 of it then, and all within another 0.25 s |
| `RefusalsHoldBetweenThePeaks*` | over 0.3 shed between the peaks | 0.11 |

We also gave that harness a queue whose capacity swings: 6 baselines a millisecond for 400 ms, and then 1, 2 or 3 for 150 ms, with 10 offered. **Goodput then falls from swing to swing.**
In the eighth, the 400 ms answered 692, 1,149 and 1,661 requests, of 2,400 that fit, and 0.6 to 0.9 were shed where 0.4 would do. Nothing tests this, and it may be the fault behind [the refusals under stolen time](admission.md#what-is-left).
