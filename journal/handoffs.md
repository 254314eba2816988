# Handoffs

A request ran whole on one host. An accelerator that held only a heavy model got no work, and a class that is best at one stage had to run the others too.
All figures here are **simulated**, without cells, and are one run each. No handoff has yet run on real processes.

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

## What remains open

- Nothing places two small pools at one matcher, and gateways weigh matchers only by the pools that have the baseline.
- A host without the baseline has no speed of its own at its matcher, so only its backlog shows that it is slow.
- Under a cap of 0.14, five hosts get 0.45 to 0.92 from second to second, and leave budget idle. The cause was not found. The same fleet got about 0.7 before.
- The planner has up to three times the offers, and makes their hulls again in each round. Its time at full size was not measured.
