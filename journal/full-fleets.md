# A large platform and a large bidder

The two scenarios, and the scenario keys that they needed, were not kept, so these runs cannot be repeated from this tree. [Groups](groups.md) has a later platform that can.

`scenarios/full/` takes two fleets through a cap of 0.3, a surge, 7% of hosts replaced and a lost region, at a fiftieth of their traffic. The aims were a change at every host within 1 s,
no coordinator over a core, and no promise broken. These are single simulated runs, on a machine at a load of 10 to 55. Nothing was late, lost or overspent in any.

| run | share | refused; without cause | slowest change | busiest coordinator, cores |
| --- | --- | --- | --- | --- |
| platform | 0.903 | 57; 57 | 0.55 s | 2.32 |
| platform, with all the planner's changes below | 0.896 | 38; 38 | 0.55 s | 2.27 |
| a tenth of that | 0.944 | 0 | 0.43 s | 0.94 |
| bidder with 3,000 matchers | stopped after 11 minutes, before its first second | | | |
| bidder with two matchers for 16 hosts | 0.996 | 226; 141 | 0.45 s | 0.88 |
| the same, with the planner's changes | 0.996 | 227; 142 | 0.45 s | 0.85 |
| a quarter of that, for 19 s | 0.997 | 3; 0 | 0.45 s | 0.46 |

In the first run of each, all refusals but one were of the lost region's users. They were not traced. Of the second platform run's 10.4 lost points, 8.1 are requests that another class or handoff
would have served better. It handed off 59%, and its tenth 83%, so we suspect that small pools of accelerators meet too few matchers.

## Routers

With 3,000 matchers, over half of the profile was `Dialer::Want` and `Gateway::Relink` comparing each link's name with every other's. Fitted costs hid that, so `--control` now times a sample of routers.
`Want` now uses a set, and `Placement` no longer sorts the matchers for each shard, which took 9% of the platform's start. Neither gain was measured apart, and `Relink` is still quadratic.
250 hosts then made only 15 shards, so most of those matchers could only stand by. That run was not repeated.

## The planner

`PlanPlatform/4/1` plans 150 products with handoffs. Without handoffs it takes 0.5 s. These changes were built and measured, each on top of the last, but **are not in this release**.

| | processor time | evaluations |
| --- | --- | --- |
| as released | 14.8 s | 76 |
| The curvature is summed by seller, and not over all pairs of offers. `Evaluate` was 46% of the profile. | 7.1 s | 76 |
| Where both sellers could run a whole request, they are paired only if the second has a comparative advantage in the tail. | 1.9 s | 28 |
| A pair keeps its steps while its prices' ratio moves by under a tenth. Too little gain for a cache. | 1.7 s | 26 |

A gap between solutions of twice their reckoned time was tried with them. We expected all this to bring the platform's coordinator under a core, and it changed next to nothing.
So that load probably lies elsewhere, or the reckoning is too low there. It has not been profiled.

## Fixed costs

Idle `many_sites`, on real processes and 12 cores. etcd takes 0.44 cores and wakes 650 times a second a member, and the guards 0.06. Coordinators' main threads take 0.34, at 89 wake-ups
a second each, and their store threads 0.10. Their profile is flat: a third is the kernel, and no function of ours has much over 1%.

Probing only the two quickest members often was tried, and is not in this release. In three alternate pairs the store took 0.57, 0.39 and 0.49 cores without it, and 0.42, 0.39 and 0.41 with it.
Gateways, which did not change, took 0.24, 0.17 and 0.21, and 0.21, 0.20 and 0.21. So it saves about a seventh of the store's part, and the aim of 0.5 cores in all stays far off.
On two shared cores, that fleet's store once failed to start at all.
