# Hosts and matchers under many products

[The design](products.md) gave hosts a pace for each product, and matchers a price for each pool. This entry records what that achieved, and which further rules were tried.
Figures are shares of the optimum from the simulator, one run each, unless they say otherwise.

## The shape

| choice | instead of | why |
| --- | --- | --- |
| A `ProductView` lists the pools that hold the product, each with its depths and paces. | tables by product inside each `PoolView`, as designed | A retry and shadow mode copy the pools' views. Those stay as small at 150 products as at one. |
| `Pools` groups the roster's hosts by itself. | a roster whose own groups are the pools | A host that loads a model changes pool, and its lease and attendance must not notice. |
| A scorer's key has its product's number in its upper half. | a check in the batcher | Shared calls, failing scorers and probes already go by key, so none of them changed. |
| A host's speed goes by the product that it was last given. | by whichever its last load described | Beats describe products in turn, and one that has not run lately would make a slow host look sound. |
| A host's beats favour products with news, and a failure lapses after 2 s unless it is repeated. | strict turns | With 150 products a turn comes every 37 s, and work that is avoided brings no reply to correct its figure. |

## What it gets

| `platform/products.toml` | share | worst 3 s | refused of 336,000 |
| --- | --- | --- | --- |
| simulated | 0.995 | 0.990 | 0 |
| real processes, with cells | 0.996 | 0.992 | 0 |
| real, without cells, another seed | 0.997 | 0.991 | 4 |
| real, without cells | 0.995 | 0.985 | 35, and one answer late |

A second implementation of the checker judged the real runs. **It found a promise broken in the last two.** In each, all the refusals were of the 40 and 60 ms products, and were sent within one span of 10 or 35 ms.
That was in both regions at once, at no event of the scenario, and while the senders themselves stood still for up to 6 ms. The hypervisor took 7% and 11% of those runs' worst seconds.
So a stall of the machine is the likely cause, but no run on a quiet machine has shown that. Simulated without cells, the scenario gets 0.996 and refuses nothing.
At half the budget and without cells, the first 20 s simulate at 0.994.

Six fleets were drawn at random, with 3 to 12 products of 40 to 180 ms on three classes of 1 to 8 lanes. They got 0.986, 0.992, 0.995, 0.950, 0.989 and 0.857.
The first refused one request of 20,000 in two of its 29 runs, each with a rule below that was not kept. The cause was not found.

**The low ones lose to a short deadline, and not to the mix.** Their most valuable products have 40 or 60 ms and need all of a host's lanes for most of that.
Such a product gets 0.876 when the whole fleet's deadline is 40 ms, where `reference`, which has no routers, gets 0.948. Beside a product of 180 ms the two get 0.891, and 0.944 from `reference`.
The fleet at 0.857 gets 0.915 on free processors.

One product costs nothing. Over three seeds, before and after, `steady` got 0.997 and 0.997, and `accelerators` 0.958 and 0.958. `fast_cards_20ms` got 0.637 and 0.641, with many refusals, since its simulated machine is too small. On free processors it got 0.922 and 0.921, on one seed.

## Mixed deadlines

| change, by itself | gain | kept |
| --- | --- | --- |
| The backlog target goes by the mean deadline of the pool's work, and not by its longest product's. | 0.010 where a pool holds a long product and gets only a short one. Within 0.003 on eight other fleets. | yes |
| A router's turn goes by the shortest deadline. | 0.857 to 0.865 on one fleet, and 0.895 to 0.891 on another. That build also measured queues by time left, as below. | yes |
| The matcher tracks each host's short work apart, also asks the host with the least, and takes that wait off the time left. | 0.895 to 0.888, or 0.894 with half the wait. Within 0.001 on four other fleets. | no |

**We guessed wrong** that the backlog target matters most. It did for `simple`, whose depth binds the host. Tariff's hosts let short work pass long work and cut what does not fit, which does nearly all of the job.

## Short callers

A cheap flood no longer [gets patient users refused](bugs/a-short-flood-refuses-patient-users.md). The design ranked by quarters of value. Sixteenths were built, since with a flood of 70%, a sixth of the users would share its quarter.

The design also expected room in the meter to save callers with 20 ms beside others with a second. **It does not.** Under 1.4 times the load that three hosts can serve, this share of the short callers' most valuable quarter was refused:

| short requests in ten | 2 | 5 | 7 | 9 |
| --- | --- | --- | --- | --- |
| as it is | 0.063 | 0.094 | 0.201 | 0.163 |
| A: queues are measured by the time left at the matcher, and not the timeout | 0.091 | 0.123 | 0.173 | 0.154 |
| A, and B: a patient baseline leaves one patience of the short ones' load in the meter | 0.060 | 0.116 | 0.179 | 0.135 |
| C: patient requests of less value do not count in a short one's queue | 0.057 | 0.078 | 0.208 | 0.167 |
| B and C | 0.019 | 0.060 | 0.193 | 0.145 |

B and C together help while short callers are few, but raise the patient ones' loss from 0.005 to 0.025 at five in ten. None was kept, and the known issue stands.
At nine in ten, half of the valuable requests' refusals came after all three hosts had handed the request back. So the hosts fill up with short work before the matcher begins to refuse by value.
A matcher would need each host's queue of short baselines apart from the rest.

The same shows in one pool that a 40 ms product overloads. A quarter of its requests are refused, and 10% of its most valuable quarter. In a fleet whose only deadline is 40 ms, that is 7%. Other products lose nothing.

## The cost of a request

Forty hosts that hold everything served 8,000 requests a second on real processes, with one product and with 150 equal ones in turn. Figures are processor microseconds a request, on a machine that was busy with other work.

| | 1 product | 150 products | growth of the median |
| --- | --- | --- | --- |
| host, with cells | 147, 161 | 171, 150 | 4% |
| matcher, with cells | 28, 30 | 34, 30 | 10% |
| host, without cells | 151, 181, 153 | 199, 167, 167 | 9% |
| matcher, without cells | 39, 48, 40 | 55, 46, 46 | 15% |

The aim was under 10%, so **the matcher misses it**, and the runs differ by more than the growth. With a quarter of that fleet on two cores, one run each showed 15% and 18%.
A profile found no loop over products that counts. The growth is spread over every function that touches a product's state, which is seldom in the cache.
The largest was reading a host's load, at 1.5% of the matcher, which no longer touches the pipeline. The runs without cells have that change. Next are the books, at 1.5% together.

## Room for handoffs and affinity

A pool that has only a heavy model is already formed and reported, with its inventory. It has no `Stock`, since it lacks the baseline, and so no price. Handoffs should give `ProductView` a second list of such stocks, and let `Prices` connect those too.
A host's `identity` is the same at every matcher, for hashing users. `PricedMarket::Ask` still takes the saving that affinity needs, and `Paces` can hold a warm pace beside each cold one.

## What remains open

- A slow spell shows in each product's pace only once that product has run on the host.
- With cells, crews are still formed within classes. Without cells they are formed within pools.
- A pool that is swamped by baselines is judged by the mean wait of its whole connected set.
- The matcher asks every pool that holds a product. The design's shortcut among like pools of one class is not built, and dozens of pools under one matcher were not measured.
