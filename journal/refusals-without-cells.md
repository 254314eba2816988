# Refusals without cells

Once [fleets formed themselves](self-forming-fleets.md), 14 suites of fault tests that cells had passed refused requests or broke a share, and [171 of 1,000 random seeds](judging-leases.md) failed the checker.
We printed every message of the failing runs, and followed the refused requests. All figures are simulated, unless they say otherwise.

Most causes had one root. A cell was one machine, so to avoid a cell was to avoid a machine, and its two matchers spoke to each other. A shard's hosts are on many machines, and its standby is a stranger.

## What changed

Most changes went in together, so a figure is for the test that showed the cause, and not for that change alone. Those marked † were switched on and off by themselves.

| cause | change | before | after |
| --- | --- | --- | --- |
| [A tenant had its share at two matchers.](bugs/tenant-took-its-share-at-two-matchers.md) | Hosts pass the loads on, and gateways compare lanes. | 4.6 lanes of 1.6 | under 2; on real processes 0.73 of 0.72 |
| A question's timeout equalled a slow link's delay, so 7 of 24 hosts moved. Their new matcher dropped the other 17, and still got all the work. | A standby that is in use keeps its guests while they are the most. | | |
| A round trip is the least of eight, so a link that turned slow went unseen for two seconds. | A long trip is timed again at once. Gateways, callers and matchers avoid what two like trips confirm. | with the above, 133 refused in `SlowLinks` | 0 |
| Hosts on a stalling machine got the dearest requests. | The matcher keeps those to steady hosts. 0.4 of the capacity must be steady, where it was 0.6, since a region may have two shards. | 24% went there | under 5% |
| Hosts went back to their first matcher one by one, into a planner that admitted nobody. | A shard that has its second to itself stays. | 20 in `FullRegion.Seldom*` | 2 at most |
| Hosts took whichever restarted matcher they dialled first, and 14 ended up at five. Callers tried silent gateways before ones that were opening. | Hosts redial all when one answers, and wait 100 ms for a better. An opening gateway counts as a way, and keeps its requests at home. | 38 in `Return.ARegion*` | 0 |
| A crew grew from 2 hosts to 6 while baselines queued, and idled the shares that moved. | A crew stands while its matcher is crowded. | 3 of 24 seeds refuse | 0 of 24 |
| [A slow class's probe ran nothing.](bugs/a-slow-class-was-probed-with-slivers.md) | A crew goes by its pool's pace. | 572 on 40 seeds | 0 |
| A host came back from a pause with an old, slow pace, and rested for half a minute. | Only a host that has worked is judged. | 0.83 of its former lift | over 0.85 |
| [Stalls were called a failure of the ranker.](bugs/stalls-were-called-a-failure-of-the-ranker.md) | That reason needs a third of the time left. | 14 seeds | 1 of them, by their first examples |
| A caller used its four tries in 25 ms of a gap of 40. | With no other region, the last two wait. | 1 or 2 a run | not measured alone |
| A caller's copy through a second gateway stopped three more hosts. † | It inherits what its matcher knows. | 7 hosts | 5 at most |
| [Stalls used up the resends.](bugs/stalls-used-up-the-resends-of-the-next-fault.md) † | The burst returns when calm. A peer that is down has another. | 287 on four seeds | 0 with the first, and 82 with the second alone |

## What starvation made of them

Nearly every rule that sends one more message hurt a fleet that lacks processor time. This one has 60 hosts on one machine, cut from 1.1 cores to 0.45. Each figure is the refusals a seed in 3 s, as a mean of five or eight seeds that differ tenfold.

| design | refused |
| --- | --- |
| before | 730 |
| Two like trips at any time confirm a slow link. | 2,070 |
| Only among an episode's first three, within a sixteenth. | 1,560 |
| And only after 2 s without a long trip. | 960 |
| With that, a standby probes its hosts when it gets work, and the burst of resends returns after any period without one. | 2,080 |
| **Both only while the node's lag is low.** | 800 |

## Tried and dropped

- **Uncapped hosts ask their matcher as soon as another sends them work,** so that a shard moves together. Four tests of starved or sluggish fleets failed.
- **A pool's slow hosts come before another class's fit ones.** It mended the paused hosts, but would keep a budget on hosts that are ten times slower.
- **A host that waits for a sublease says that it is blocked,** so that gateways go abroad. Seed 520103's events refused 1 on four seeds, where they had refused 49. But a blocked host counts as full,
  and 5 of 58 new seeds named the hard limit falsely. That was a wrong guess, since 5 do without it too. It is worth trying again.

## Random faults

    tariff lab simulate scenarios/fleets --seeds 610001..611000 --no-scoring

The aim of 20 failing seeds in 1,000 is far from met, and the count has not clearly fallen. We had processor time for few seeds. The new ones ran after the mends of [double faults](double-faults.md) too.

| seeds | failed before | after | |
| --- | --- | --- | --- |
| 145 of the 171, less those of a lost planner | 145 | 102 | Before the last two changes. Some pass by chance, since we chose them for failing. |
| 118 new ones, from 610001 and 620001 | | 21 | None is late, lost, reverted or overspent. |
| the first 49 of those | 15 | 11 | Refusals without cause rose from 545 to 1,366. The mean share was 0.776, and is 0.779. Only 610030 newly fails. |

## What remains

- **Room 45 to 50 ms away under a deadline of 60** is still the largest group: 46 of the 53 seeds of `short_deadline` that failed still did. [The reasons](causes-of-refusals.md) stand.
- **Part of that no design can avoid** without sending every request twice. In `RoomFarAwayIsUsed`, which fails on 4 of 24 other seeds, a request had been under way for 4.3 ms when its region died. It was resent at once, and arrived with 3.3 ms for a baseline of 3.
- `SustainedOverload.Ends*` fails on 7 of 24 other seeds. In the one that we traced, two answers came after 167 ms, which is in time. `Shedding.AtTheHardLimitTheLeast*` fails on 4, and was not traced.
- Hosts still leave a starved matcher one by one, and the small matchers that they form name the hard limit falsely (520595).
- `refusals_under_hard_limit` in 520715 follows a first cap. The host's meter had 26 ms left where its ledger shows 59. We did not find why.
- `routers_lost` refuses nothing when simulated, at 0.9913. One real run on 12 cores of a very busy machine refused 5,488, of which 377 came before any fault, so it says little.
