# Warm hosts

Returning users met their last host by chance alone: a third of the time with two dozen hosts in a region, and 8% with six times as many. A warm stage was priced like a cold one.
All figures are shares of the optimum from the simulator, without cells, one run each. [Real processes](handoffs.md#real-processes) agree with it.

Two fleets were used. A has 48 hosts in two regions, 80% returning users and a warm cost of 0.33. B is `scenarios/platform/warm.toml`, cut to 30 s.

## The shape

| choice | instead of | why |
| --- | --- | --- |
| The matcher records where each key ran. | hashing keys to hosts, as [designed](products.md#room-for-handoffs-and-affinity) | A cold start can then go to the least busy host, a busy key can have several hosts, and no key moves when a host comes. On A it gets 0.991. `reference`, which hashes and sees every cache, gets 0.984, and `simple-hashed` 0.970. The price is memory. |
| The ranker says afterwards that a stage was warm. | asking it before | Over gRPC that would be a round trip, and the matcher must choose before any host is asked. Hit rates by age take the place of a stated lifetime. |
| A cold start adds *later worth* to a depth. | a discount on its cost, as in `reference` | A host's cost is also its time and its meter, so it must stay true. Worth passes through the knapsack and the price loop unchanged. A user who is warm elsewhere earns little by it, and needs no rule of its own. |
| Gateways use weighted rendezvous hashing over pools and matchers. | the hash as a point on cumulative weights | There one matcher's death shifts every boundary. Only the slow part of the lean counts, so that gateways agree. |

`matcher/warm_quote.h` has the formula for later worth.

## What it gets

| fleet | before | after | worst 3 s, before and after |
| --- | --- | --- | --- |
| A, three seeds | 0.947, 0.947, 0.942 | 0.991, 0.989, 0.991 | 0.936; 0.981 |
| B | 0.958 | 0.988 | 0.949; 0.984 |
| with one user over a tenth of the traffic (`zipf = 1.1`) | 0.959 | 0.989 | 0.953; 0.982 |
| with 3,000 and 400 requests a second | 0.952 | 0.989 | 0.946; 0.984 |
| with one class in each region | 0.947 | 0.982 | 0.940; 0.978 |
| with accelerators that share calls | 0.957 | 0.985 | 0.951; 0.980 |
| with a warm cost of 0.1 | 0.904 | 0.975 | 0.892; 0.964 |
| of 0.75 | 0.986 | 0.994 | 0.982; 0.990 |
| of 0.95, which is too little to route by | 0.995 | 0.995 | 0.993; 0.991 |
| with a tenth of the users returning | 0.989 | 0.994 | 0.986; 0.989 |
| with a cache of 0.7 s | 0.958 | 0.984 | 0.950; 0.975 |
| eight times as large, with a quarter of a region's routers killed | 0.940 | 0.985 | 0.931; 0.974 |
| with a budget of 0.6, and the first region lost for 4 s | 0.914 | 0.936 | **0.810; 0.773** |
| six products that need handoffs, which were not there | 0.755 | 0.773 | 0.725; 0.742 |

On A, 40 hosts now deliver the worth that took 48, with one seed. None of the runs in the table broke a promise or refused a request. Of 16 seeds of random faults, pressure and churn on B, three broke promises about refusals. Each of the three breaks the same ones without affinity.

## Each part's own gain

These were measured on the first build, by leaving one part out.

| left out | A | B with uneven traffic | B with one class in each region, two seeds | the same at half the budget |
| --- | --- | --- | --- | --- |
| nothing | 0.9911 | 0.9882 | 0.982, 0.984 | 0.980, 0.982 |
| later worth | 0.9852 | 0.9850 | | |
| the region by hash | 0.9895 | 0.9843 | | |
| the planner's mean costs | 0.9913 | 0.9881 | 0.970, 0.977 | 0.975, 0.966 |
| smoothed prices in later worth | 0.9910 | 0.9882 | | |

Leaving out the matcher's hash as well as the region's changed nothing in these two fleets. Its own gain in a large one was not measured.

**We guessed wrong** that later worth needs smoothed prices, since it multiplies a passing gap between two pools by a whole visit. The smoothing was removed.

**The planner's mean costs have a price.** Where the region that holds the store's majority is lost for 9 s under a cap, three seeds got 0.824, 0.767 and 0.812 with them, 0.832, 0.776 and 0.828 without,
and 0.792, 0.744 and 0.792 with no affinity at all. The other region keeps its last part of the cap and then its floor, which is under two thirds of what the optimum spends there. We did not find out why cold costs leave it better off.
They were kept, since they gain as much all the time wherever regions differ. Baselines are planned cold, because floors and reserves follow their cost. No scenario caches a baseline, so that is by reasoning.

## Measuring the saving

The first estimator divided a warm call's time by the pace's forecast, and the pace then learned from warm calls by that ratio. In shared calls each confirmed the other's error.
With four requests a call, a fixed part of 1 ms and a true ratio of 0.1, it settled at 0.02 with a fixed part of 2.8 ms, and was still there after 20,000 calls. No scenario's share showed it; a unit test did.
A regression of its own, on the fixed part and on cold and warm work, gives 0.09 to 0.12 after 200 calls, over six seeds.

The rivals use Tariff's hosts, whose pace became the cold one. Since their matchers expect no warmth, that took `simple-hashed` from 0.970 to 0.958 on A, and would have flattered Tariff.
Their hosts now keep one pace for both, as before.

## What it costs

Without a cache, 12 s of `steady` and 16 s of eight products give the same `grants.csv` as before, byte for byte. Callgrind counted these instructions for 9,600 simulated requests on 24 hosts. They leave out sockets, TLS and cache misses.

| millions | no cache, before | after | a cache and a busy user, before | after |
| --- | --- | --- | --- | --- |
| all roles' handling of messages | 611 | 614 | 614 | 807 |
| of that, the gateway's pick and send | 49.0 | 49.6 | 49.0 | 57.1 |
| and the matcher's | 85.4 | 86.8 | 84.6 | 253 |
| the host's handling of finished calls | 344 | 346 | 349 | 406 |

## With handoffs

The scorers that cache are mostly the tails. So a host's quote values a visit by the best part that it could do of each request: a whole depth, or a tail less the cheapest head's charge.
First and second hosts use the same quotes, and each is credited only with its own stages. Six products got 0.937 with handoffs alone, 0.773 with affinity alone, and 0.978 with both.
The first code had left the first request's worth out of a visit, against its own formula. With it, and the rest of that rewrite, A went from 0.991 to 0.992.

## A host that is full of busy keys

With `zipf = 1.1`, the busiest user's three hosts were at most 1.07 times as dear as the mean. Two others, which held several fairly busy users, stayed at 1.14 and 1.23, since no single request could pay for a cold start elsewhere.
A visit on a warm host is now valued at that host's lasting price.

| what counts of a host's excess | the dearest host | share, seconds 2 to 6 | returns to the last host, in an even fleet |
| --- | --- | --- | --- |
| none | 1.23 | 0.964 | 0.74 |
| all above the pool's price | 1.06 | 0.970 | 0.63 |
| all above the pool's mean | 1.08 | 0.970 | 0.71 |
| **that, less 0.08** | 1.08 | 0.969 | 0.74 |

Without the margin, chance moves users who have no reason to. `reference` gets 0.875 there, over 16 s. A fixed chance of return of 0.8, in place of the measured one, gets 0.92.

## When a matcher dies

Keys are hashed to shards, whose hosts change matchers together, and a host tells its new matcher its last 2,048 keys. The matcher files 32 for each request, newest first.
On 20 hosts, 0.70 of the users returned to their last host before their matcher died. In the half second from 0.2 s after it, only 0.40 did, although the keys had been passed on: the new matcher had yet to measure a saving.
It now takes a gateway's routing by key as evidence of one. Of the requests that were warm somewhere, 0.93 then find such a host, before and after. On 80 hosts it is 0.93 and 0.91.

Hashing keys to single hosts would also make a host's death move only its own users, but costs the 0.007 of the first table. Instead a shard's weight falls slowly. That rule's own gain was not measured.

## What remains open

- With affinity a match took three times the instructions, before quotes covered tails. Every warm host of a key is quoted, and the least busy of those that are equally warm would do.
- A product has one curve of hit rates, so scorers or classes with different lifetimes are blended.
- A saving is first seen through chance hits, which are rarer in a larger region. The largest tried had 144 hosts.
