# Planning for many products, and linking to many matchers

A plan of 150 products with handoffs took 15 s, and a simulated fleet of 3,000 matchers did not start ([full-fleets.md](full-fleets.md)). The aims were a plan in 1 s at 500 products, and nothing quadratic on a router.
These changes left it at 1.2 to 1.9 s for 150 products, and about 3 s for 500. [Two later ones](#fewer-steps-and-fewer-bids) brought 500 to a little over the aim.

All figures are from `tariff-bench`, built with clang, on 32 cores at a load of 40 to 50. Threads often waited for a core there, so processor time is the steadier figure. Each is the mean of three plans in one run.

## The planner

`PlanPlatform/4/1/150` has 32,000 bids and 919 sellers. A bid had up to 36 offers, of which two thirds were handoffs. Half of a plan went on the curvature, which took every pair of a bid's offers. Each row adds to the one before.

| | processor time | elapsed | evaluations |
| --- | --- | --- | --- |
| before | 11.7 s | 11.7 s | 41 |
| The curvature's square is taken over a bid's 12 sellers, and the bids are dealt out to four threads. | 6.5 s | 3.4 s | 41 |
| Sellers with the same depths are paired only if the second has a comparative advantage in some tail. A pair keeps its steps while its prices' ratio moves by under a tenth. | 3.0 s | 1.2 s | 28 |
| Each pool's scorers are matched to the products once, and not once in each region. | 3.0 s | 1.9 s | 28 |

The last row's elapsed time is from a busier minute. That change is for the count of supply, which runs on the coordinator's own thread. At 500 products the count took 376 and 403 ms before it, and 275 to 399 ms after, so its gain is within the noise.
One division in place of four for each step of a handoff gave 2.98 s against 3.12, which is too. The second and third rows include it.

Threads save no processor time. Without handoffs a plan took 0.92 s before and 1.05 s after, and 1.08 and 0.75 s elapsed. Each thread has a dense matrix of its own to scan and clear.
There are four parts on any machine, so a solution is the same with or without threads.

The pairs that are left out lose nothing that we could measure. At the equilibrium's prices, and at prices up to twice or half of those, the rest have over 99.99% of what handoffs add to the best offers' surplus.
We expected only fewer offers, but Newton's method also took a third fewer steps.

Solutions of up to 4,096 bids keep all pairs and one thread. They take milliseconds, and their simulated runs stay the same. Their sums for handoffs now round differently in the last bit, which changed neither of two runs that were compared.

### 500 products

The limits were 256 products and 8,192 depths. They are now 1,024 and 32,768, and nothing else stood in the way.

| handoffs | products | bids | processor time | elapsed | plan | reports a second |
| --- | --- | --- | --- | --- | --- | --- |
| no | 150 | 32,000 | 1.0 to 1.2 s | 0.7 to 1.3 s | 92 KB | 40 MB |
| yes | 150 | 32,000 | 2.6 to 3.1 s | 1.2 to 1.9 s | 89 KB | 41 MB |
| no | 500 | 89,000 | 2.1 to 2.2 s | 1.7 to 1.8 s | 218 KB | 59 MB |
| yes | 500 | 89,000 | 5.2 to 6.1 s | 2.9 to 5.2 s | 216 KB | 61 MB |

The profile is now flat. Half is the evaluations, and no function has over an eighth. Tuning that cannot give a factor of five.
The lever is the number of bids: a small product still has about 14 segments in each region. Segments that widen as a product shrinks were not tried, since they change the routes that gateways follow.
Nor was solving again only the products whose demand has moved. While plans follow each other without a gap, the planner now uses two to three cores.

### Fewer steps and fewer bids

A trace of Newton's method showed that two steps in three went on the last 20 of 1,200 sellers, which have a lane or two each. One such seller could also repeat a whole round, by moving its price.
A solution of over 512 sellers now stops when 2% are left, if they have under 0.2% of the lanes. `Thin` merges the rare segments of the smallest products.

`PlanPlatform/4/1/500`, at a load of 16 to 36. The error is the mean move of the prices, by lanes, when all the coarse bids of a fleet of 40 products are merged so.

| | bids | evaluations | processor time | elapsed | error |
| --- | --- | --- | --- | --- | --- |
| before | 89,000 | 31 | 4.3 s | 2.1 s | |
| stragglers are left | 89,000 | 17 | 3.3 s | 1.8 s | |
| one bid for each common level, whatever its knee | 24,000 | 57 | 3.3 s | 1.5 s | 13% |
| that, twice as soft | 24,000 | 90 | 4.8 s | 2.9 s | |
| that at the usual softness, and stragglers are left | 24,000 | 22 | 1.7 s | 1.0 s | 13% |
| stragglers, and segments under 8% of a source are merged | 33,000 | 19 | 1.9 s | 1.4 s | 6% |
| **stragglers, and those under 5%** | 42,000 | 16 | 2.1 s | 1.2 s | 3% |

We expected time to follow the bids, but fewer bids made small pools' demand lumpier and doubled the steps. The variant that met the aim merges requests that want different depths, and their mean request misprices both, so it was not kept.
What is left is 0.2 s of counting on one thread, and evaluations with a flat profile.

### Starting from the last plan

The platform's scenario has 384 sellers, so no stragglers were left, and its plans followed each other without a gap. A trace showed that the soft first rounds led *away* from the last plan's prices, which were nearly right.

A solution of over 128 sellers now starts sharp if those prices misplace under a quarter of the lanes. It stops when 5% of the sellers are left, if they have under 1% of the lanes.
The planner then rests for 50 µs a bid, up to 2 s, unless an operator changes something.

These are the same recorded inputs, solved once by each version on one thread, on 22 cores at a load of about 80. The error is the mean difference of the prices, by hosts.

| inputs | bids | evaluations, before | after | processor time, before | after | error |
| --- | --- | --- | --- | --- | --- | --- |
| the tenth of [the scenario](groups.md) | 36,000 | 17 | 5 | 4.0 s | 1.6 s | 0.6% |
| the benchmark's 500 products | 42,000 | 13 | 4 | 1.5 s | 1.3 s | 0.5% |
| those, as one product grows fourfold | 42,000 | 16 | 7 | 2.4 s | 1.1 s | 0.9% |

The rest cut the tenth's plans from one in 0.6 s to one in 2 s. So the plan answers a lost region up to 2 s later, though gateways do not wait for it.
Over half of what is left is building each bid's offers, and the kernel's page faults for those. To offer a small product only one unused region in each plan might halve that, and was not tried.

## Links

A gateway of a fleet with products links to every matcher. `Links*` plays 300 and 3,000 of them to one real gateway. Times are processor time.

| | 300, before | after | 3,000, before | after |
| --- | --- | --- | --- | --- |
| its first two seconds | 14 ms | 11 ms | 205 ms | 95 ms |
| each new plan | 1.3 ms | 0.73 ms | 66 ms | 5.0 ms |
| a second beside a lost region | 2.2 ms | 1.7 ms | 120 ms | 25 ms |

- `Dialer::Want` compared every address with every other, for each plan. Opening, closing and waking each scanned all targets. It now keeps them by link and by when they are due.
- `Gateway::Relink` scanned all peers for each matcher that might inherit a lost one's hosts. It now gathers their names once.
- `CellLinks::PlaceMatchers` sorted all matchers for each shard. It now does so only for the shards of the few matchers that the gateway feeds.

The three were not measured apart. Links are dialled in the same order as before, so simulated runs are the same.

Two things still grow faster than the fleet. Rendezvous hashing scores each of a region's shards against each of its matchers whenever that region's list changes, which is 39,000 hashes for 250 matchers and 2,500 hosts.
Another placement would move every host in an upgrade. [Far regions](groups.md#links) later bounded the links of a gateway with products. The simulated fleet of 3,000 matchers was not run again.
