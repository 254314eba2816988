# Handoffs

A request ran whole on one host. An accelerator that held only a heavy model got no work, and a class that is best at one stage had to run the others too.
Figures are **simulated**, and are one run each, but for those [on real processes](#real-processes).

| share of the optimum | before | after | worst 3 s | handed off |
| --- | --- | --- | --- | --- |
| accelerators without the first stage, half of which die | 0.73 | 0.992 | 0.988 | 42% |
| Fennel's three classes, which all hold everything | 0.950 | 0.999 | 0.995 | 46% |
| six products, caches, a cap and a lost region, without affinity | 0.730 | 0.937 | 0.888 | 55% |
| the first at half the budget | | 0.976 | 0.973 | 27% |
| the second at half the budget | | 0.988 | 0.982 | 26% |
| the first with six times the hosts and traffic, for 13 s | | 0.980 | 0.979 | 40% |

A second implementation of the checker gave the first two 0.992 and 0.998 on another seed, with no promise broken. The second includes about 0.002 of work that took less than its cost without jitter, which is what the bound pays.
The third **breaks a promise, before and after**: 2 and then 5 requests were refused without cause. The five were of a 40 ms product, sent 30 ms away while their own region came back, and reached their hosts with about 1 ms left.

## The shape

| choice | instead of | why |
| --- | --- | --- |
| The first host is told what each head is worth. | a stage to stop at, as [designed](products.md#room-for-handoffs-and-affinity) | Its knapsack must know that a wide first stage is worth more than its own answer, and it can then still cut, or run the tail itself. The scheduler did not change. |
| The second host is chosen when the first has finished. | reserving it, as `reference` does | A reservation is backlog that no lane can work on. |
| A head that is no depth becomes one, in a second catalog. | handing off only after a depth | A ladder of `light 200` and `light 800, large 100` is the commonest kind, and could never hand off. |
| `HostView::resumes` stands beside `usable`, and `finishers` beside `stocks`. | one list with a flag | Admission, crowding, probes and retries are all about baselines, and none of them had to learn of hosts that have none. |
| In the planner, an offer with two sellers splits every depth that it can. | one hull over whole and split depths | That hull would flip at the very ratio of prices that the solver seeks. Between two offers the choice is smooth. |
| Fennel's ranker resumes only if its world says so. | a switch in the policy | Whether ids mean the same on two hosts is the ranker's knowledge. |

The alternatives were reasoned about, and not built.

**We guessed wrong** that an optional handoff would be [hard to profit from](platform-lab.md#honest-runs), since `reference` gained half a point of four. The first run gained all of it, and the constants hardly matter:

| one change | accelerators | Fennel |
| --- | --- | --- |
| none: a toll of 1.03, and a tail quoted halfway between the pool's price and its least busy host's | 0.9922 | 0.9994 |
| quoted at the pool's price | 0.9919 | 0.9989 |
| quoted at the least busy host's, which was kept as the simplest | 0.9918 | 0.9994 |
| a toll of 1, and of 1.1 | | 0.9994, 0.9988 |
| the first host gets 0.35 of the slack, and not half | 0.9919 | |
| no routing between regions | 0.9916 | |

So the planner's part adds little there. `Handoffs.DrawRequestsToTheRegion*` checks it on a region without accelerators.

## What it costs

The public scenarios were run for 13 or 22 s with and without handoffs. Processor time is the simulator's model of gateways, matchers and hosts together.

| scenario | worth above the baselines | processor time |
| --- | --- | --- |
| `uneven`, `noisy_model`, `cold_start`, `bad_estimates`, `costly_calls`, `deep_cut`, `divided_budget`, `stalled_machines` | 3.8% to 5.3% more | 10% to 27% more |
| `overload` | 2.8% | 16% |
| `accelerators`, `short_deadline` | 1.6%, 1.5% | 35%, 19% |
| `bidder` | 0.8% | 7% |
| `fast_cards`, `fast_cards_20ms`, `heavy_baselines` | the same; none is handed off | the same |

On Fennel the median answer takes 38 ms and not 31, and the 99th percentile 126 and not 111.
Where rankers do not resume, `steady`, `accelerators` and `products` write the same records and grants as before, byte for byte, for the 12 s that were compared. Six seconds of `steady` take 0.1% more instructions, counted by Cachegrind over the whole simulator.

## Faults that were found

| what happened | cause | now |
| --- | --- | --- |
| In 17 of 80 runs with random faults, up to four answers named a first host that had not yet done its part. | Two copies of a request had different first hosts, and shared one run on the second. The ranking was right. | The first host's name is part of the second run's key. |
| Accelerators idled for over 2 s after a pause or a cut. | They joined whichever matcher answered first, which had no other hosts. | A host without a baseline waits a handshake for its own matcher. The second after the pause went from 0.66 to 0.95. |
| Hosts that run both baselines and tails spent 0.63 of their time, and not 0.9. | A host is ejected for a late baseline unless it has answered others meanwhile, and tails did not count. | They count. That gained 0.007 on the six products. |

After the first two fixes, 5 of those 80 runs broke a promise, all by refusing too much around faults and stalls. Without handoffs, 5 of 40 did, and those include each of the same seeds.

## Pools that must meet

| option | verdict |
| --- | --- |
| All pools that hand off to each other form one group, with as many shards as the smallest allows. | On paper. Two rare hosts would put a whole region on one matcher. |
| All small pools rank the shards alike. | On paper. It needs no plan, but piles them all on the first. |
| Second hosts spread thinly, one to a shard. | On paper. Four of them in 60 shards would see a fifteenth of their product's requests. |
| **Pools that must meet rank the shards alike, and each takes as many as its own size allows.** | Built, as `control/companies`. Two small pools went from 0.760 and 0.759 to 0.995 and 0.992. |

Where the baseline is everywhere, the requests have to move instead. A share that adds a third to the load of the second hosts' matchers took 0.831 to 0.896.
The processors there were idle, so the share now also grows with the worth of the second hosts against theirs. That gives over 0.97. The requests are still picked without regard to their value.

Counting hosts without a baseline in a matcher's capacity and price took the sixfold fleet above from 0.980 to 0.989.

## A tight cap

Three processors and two accelerators under a cap of 0.14 got 0.40 to 0.93 from second to second. **We guessed wrong** that handoffs caused it.

| that fleet, for 30 s | share | worst 3 s |
| --- | --- | --- |
| as it was | 0.73 | 0.54 |
| with accelerators that have the baseline, and no handoffs | 0.61 | 0.42 |
| with calls that cost nothing by themselves | 0.87 | 0.65 |
| the processors alone, on the same budget | 0.93 | 0.75 |

Baselines take four fifths of that cap, so chance in their number moves what is left by a quarter each second. Each accelerator also had a twentieth of a lane, and ran a stage of 6 ms in four calls.
A crew is spread so that a host's failure refuses nothing, which a host without baselines cannot do. So those now form the smallest crew.

| cap | 0.14 | 0.2 | 0.3 | 0.5 |
| --- | --- | --- | --- | --- |
| before | 0.734 | 0.890 | 0.942 | 0.973 |
| **the smallest crew** | 0.803 | 0.913 | 0.963 | 0.973 |
| and a part's time counts the allowance in hand, which was not kept | 0.803 | 0.916 | 0.953 | 0.968 |

## Real processes

Each run had 12 cores of a virtual machine whose other cores were busy.

| fleet | build | share | worst 3 s | refused without cause | stolen by the hypervisor |
| --- | --- | --- | --- | --- | --- |
| accelerators without the first stage | the first with both features | 0.9915 | 0.988 | 0 | |
| Fennel's three classes | the same | 0.9996 | 0.995 | 0 | |
| returning users | the same | 0.9919 | 0.986 | 0 | |
| six products | the same | 0.976 | 0.871 | 2, in one stall of the machine | 0.9% |
| six products | with a [quicker return](bugs/a-returning-region-idled-for-two-seconds.md) | 0.980 | 0.915 | 4 | 0.6% |

The outside referee judged them all. A run between the last two refused only 2 requests, as its region died, and was not scored.
Two later runs of the six products **refused 9,419 and 5,314** of 640,000, from start to end. The hypervisor stole 7.4% and 3.6%, and scoring itself took 1.5 times as long, so the fleet needed over 9 of its 12 cores.
The other three fleets refused nothing in that spell.

## What remains open

- A host without the baseline has no speed of its own at its matcher, so only its backlog shows that it is slow.
- The planner has up to three times the offers. `PlanPlatform` measures that at full size, and has not been run with handoffs.
- Under the cap of 0.14 the worst 3 s still get 0.58, and 7 points are lost to budget that lies idle.
