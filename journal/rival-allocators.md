# Making the rivals fair

A comparison is worth only as much as its weakest rival is strong. All figures are simulated shares of the optimum on
`steady.toml`, unless they say otherwise.

## Where a rival runs

| option | for | against |
| --- | --- | --- |
| A whole system for each rival | Nothing of Tariff's leaks in. | The comparison would be mostly of failover and meters, which the papers do not describe, so we would have made up their weaknesses. |
| A `Market` inside Tariff's matcher, on Tariff's hosts | Only the decision differs. | The rival inherits baseline-first answers, the meter, and cuts by worth per cost. |

`fixed`, `brownout` and `dcaf` take the second, because its error is in the rivals' favour. The price of that showed at
once. A rough model, made before any code, put DCAF at 0.83; on Tariff's hosts it reaches 0.90, since a request that would
have timed out is cut to a shallower answer instead. The target of matching it on 67% of the hosts came from the 0.83.
Against 0.90 Tariff needs 78%, and even the optimum needs about as many. We kept the stronger rival and report the miss.

We then asked whether DCAF owes its strength to something else that we had lent it. The paper gives each depth one cost,
whatever the request and the host, while ours used Tariff's corrected estimate for both. `dcaf-mean-cost` has the paper's
costs, and reaches 0.890 where `dcaf` has 0.905. So that loan is small. The target needs a DCAF of about 0.85: the
optimum's curve is concave, and its chord from 40% to 60% of the hosts, carried on to 67%, bounds it at 0.86 on seed 201.

The miss against `fixed` (41% for 40%) was one seed's. A few busy users decide how much a blind allocator loses: on 40% of
the hosts Tariff delivered 99.6%, 107% and 109% of its worth on seeds 201 to 203. The page now gives each seed. Later changes to the hosts took
`fixed` from 0.612 to 0.603 on seed 201, which alone turns its 99.6% into 101%. So on that seed the two are level.

## What "compute" means in the comparison

- Scaling the traffic changes the requests, and values are heavy-tailed: two seeds' mean lift differs by up to 10%
  (3.9 against 4.3), which is more than the gaps to be measured.
- Scaling the budget keeps the requests, but leaves lanes idle and so shortens queues, which no smaller fleet would do.
- Scaling the hosts keeps the requests and shrinks the cells, which hurts Tariff's matching. We chose this one. Only
  multiples of 20% keep the mix of classes, so crossings are interpolated, and a chord errs against Tariff.

## Tuning

The rivals learn their tables from the last 4,000 requests of their own cell, so no scenario is built into them. Their
settings came from a grid, on seed 101 for 30 s.

| rival | setting: share |
| --- | --- |
| `fixed`, share of the budget to plan for | 0.9: 0.51; 0.95: 0.52; 1: 0.56; 1.05: 0.57; 1.1: 0.56; 1.2: 0.57 |
| `brownout`, p95 in deadlines | 0.5: 0.53; 0.7: 0.54; 0.8: 0.54; 0.9: 0.55; 0.95: 0.54 |
| `dcaf`, utilisation, at its best strain target | 0.95: 0.899; 1: 0.902; 1.05: 0.894; 1.15: 0.851 |
| `dcaf`, strain target, at utilisation 1 | 0.3: 0.866; 0.45: 0.902; 0.6: 0.900; 0.9: 0.902 |

`fixed` is best at the grid's edge. We stopped there, because past it the host's knapsack does the choosing, and that is
Tariff's tier. DCAF's cap on cost never helps on a steady load, and when it fights the price (utilisation 1.05, target
0.3) the share falls to 0.63.

## `naive` had to be a whole system

A market could not show the three failures. The meter stops overspending, the baseline fallback hides long queues, and
versions ride with the requests, so skew cannot last. We thought of wrappers that switch each of these off, and rejected
them: the failures would have been scripted. `naive` has its own gateway, balancer, host and price loop, and borrows only
the links and the operators' desk.

Its first loop (gain 1.5, first moves every half second) oscillated with no fault at all: 9.8% of `steady` went
unanswered, for a share of 0.48. That would have "shown" every failure and proved nothing. With gain 0.9 and first moves
a second apart it is calm there, at 0.81. It then leaves 14% of `herding` and 8% of `region_loss` unanswered, and spends
1.17 times the fleet's budget in `version_skew`. A test holds it to both: sound when nothing happens, and failing in each way.

We expected the herd at second 13 of `herding`, when one region turns cheap. The large one comes at second 50. While half
of the hosts were on a stale price, the loop drove the other half's price down fivefold, and when the cut healed every
gateway saw it at once.

## The rival that was missing

The README once led with DCAF's 0.90 and a fixed depth's 0.61. But a review found that 40 lines get 0.996 on `steady`, at half of
Tariff's median: one price a class that follows its backlog, and the least busy host. Our own first model had said as much, since
nearly all of the gain over DCAF came from one router knowing each host's queue. We had left that design out of the table because it
was Tariff's ancestor. It is now `simple`.

It was tuned on seed 101, on the product of release 0.1.0, one setting at a time from the review's. Share of optimum:

| backlog : gain : slope | `steady` | `uneven` | `herding` | `region_loss` | `bursts` | mean |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3 : 2 : 1, the review's | 0.997 | 0.980 | 0.970 | 0.967 | 0.895 | 0.962 |
| 0.2 : 2 : 1 | 0.990 | 0.972 | 0.966 | 0.961 | 0.899 | 0.958 |
| 0.4 : 2 : 1 | 0.997 | 0.980 | 0.969 | 0.963 | 0.879 | 0.958 |
| 0.3 : 2 : 0.5 | 0.996 | 0.979 | 0.969 | 0.965 | 0.886 | 0.959 |
| 0.3 : 2 : 2 | 0.995 | 0.980 | 0.969 | 0.967 | 0.914 | 0.965 |
| 0.3 : 1 : 1 | 0.997 | 0.980 | 0.968 | 0.958 | 0.826 | 0.946 |
| 0.3 : 4 : 1 | 0.996 | 0.980 | 0.971 | 0.974 | 0.934 | 0.971 |
| 0.3 : 8 : 1 | 0.995 | 0.979 | 0.971 | 0.967 | 0.957 | 0.974 |
| 0.3 : 16 : 1 | 0.993 | 0.977 | 0.969 | 0.970 | 0.964 | 0.974 |
| 0.3 : 8 : 1.5 | 0.995 | 0.979 | 0.970 | 0.968 | 0.961 | 0.975 |
| **0.35 : 8 : 1** | 0.996 | 0.980 | 0.971 | 0.974 | 0.956 | 0.975 |
| the review's, with hosts that choose the depth | 0.997 | 0.981 | 0.972 | 0.947 | 0.938 | 0.967 |
| Tariff | 0.998 | 0.996 | 0.997 | 0.994 | 0.991 | 0.995 |

Tuning on `steady` alone, as for the other rivals, would have kept a slow price and made Tariff look 6 points better on `bursts`.
Letting Tariff's hosts choose the depth at `simple`'s price gained no more than a faster price did, and would have lent it a whole tier,
so its matcher's depth binds. What is left between the two on `uneven`, `herding` and `region_loss` is nearly all routing: `no-routing` gets
about the same shares.

## Tuned again

The rivals run on Tariff's hosts, so a new scheduler and request path could have moved their best settings. `tools/results --only tuning`
ran the grids again, with `simple`'s as the mean of the five scenarios. `brownout` had lost two points at 0.9, and went to 0.85. `simple`
went to 0.3 and 8, which is level with the best and has the shorter queue.

*Simulated. Commit d30b4d9, seed 101.*

| rival | setting: share of optimum, best first |
| --- | --- |
| `simple` | `0.35:16` 0.975; `0.3:16` 0.975; `0.3:8` 0.975; `0.35:8` 0.974; `0.4:16` 0.974; `0.25:8` 0.973; `0.25:16` 0.973; `0.4:8` 0.972; `0.3:4` 0.970; `0.35:4` 0.969; `0.25:4` 0.968; `0.4:4` 0.966; `0.25:2` 0.960; `0.3:2` 0.960; `0.35:2` 0.958; `0.4:2` 0.955 |
| `fixed` | `1.2` 0.571; `1.05` 0.567; `1.1` 0.563; `1` 0.561; `0.95` 0.530; `0.9` 0.511 |
| `brownout` | `0.85` 0.545; `0.8` 0.543; `0.7` 0.542; `0.5` 0.533; `0.9` 0.522; `0.95` 0.512 |
| `dcaf` | `1:0.45` 0.897; `1:0.9` 0.897; `1:0.3` 0.897; `1:0.6` 0.896; `0.95:0.3` 0.894; `0.95:0.6` 0.894; `0.95:0.9` 0.893; `0.95:0.45` 0.893; `1.05:0.45` 0.889; `1.05:0.9` 0.888; `1.05:0.6` 0.885; `1.15:0.6` 0.847; `1.15:0.9` 0.846; `1.05:0.3` 0.637; `1.15:0.3` 0.631; `1.15:0.45` 0.628 |
| `dcaf-mean-cost` | `1.05:0.45` 0.884; `1.05:0.9` 0.884; `1:0.45` 0.879; `1:0.9` 0.879; `0.95:0.45` 0.870; `0.95:0.9` 0.870; `1.15:0.45` 0.869; `1.15:0.9` 0.869 |

One ablation broke unseen in the same way. `no-matching` hid classes by giving their hosts no lanes, and the new price loop divided by that.
It fell from 0.93 to 0.84, which would have passed for a finding had its median not jumped to 137 ms.

The herd of 4,000 gateways refused every request once the simulator charged for processor time. It sizes machines by traffic, and
puts hundreds of gateways on each, which we take to be the cause. That table is made on free processors.
