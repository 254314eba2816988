# Planning for many products

150 products with 500 scorers, on 30,000 hosts in 12 regions, must be planned within two seconds. [The design](products.md#demand-and-the-solver) allowed 1.1 s for reporting, sharing and spreading, which leaves 0.9 s to solve.

`PlanPlatform` plays 3 million requests a second through the real routers, recorders, sums and planner, for 8 s. It has no hosts or network. Times are of one core on a busy machine, and varied by about a fifth between runs.
The fleet has 919 pools in its regions and 32,000 bids. The design had expected 520 and 55,000.

## What each change gained

| change | sellers | evaluations | a plan |
| --- | --- | --- | --- |
| two grains, turns, and the dense step of one product | 744, the rest merged | 30 | 1,433 ms |
| a sparse step | 744 | 30 | 992 ms |
| no pool merged | 919 | 39 | 1,044 ms |
| a looser tolerance for small sellers | 919 | 38 | 1,177 ms |
| softness by the dearest offer and the grain, and one soft stage less | 919 | 14 | 613 ms; 490 ms after one product grew fourfold |

The budgets make the Hessian dense, but only by one outer product each. The design gave each budget an unknown of its own. Woodbury's identity does the same, and keeps the factorised matrix positive definite.
The looser tolerance gained nothing by itself. It stays because a pool of one lane cannot know its demand to 0.3%.

## Why Newton's method was slow

A pool of one accelerator sells to a few coarse bids, and each pays it many times what it pays elsewhere. The softness was 2% of a bid's *mean* payment. So that pool's demand leapt with a tiny change in its price, and the whole step was rejected.
These are evaluations from one plan, for the same demand, one product at four times, one region at twice, and all at 0.4 times:

| option | same | product | region | slump | |
| --- | --- | --- | --- | --- | --- |
| as for one product | 38 | 26 | 30 | 101 | |
| weigh a seller's size by each stage's softness | 69 | 67 | 79 | 115 | our first guess, and the worst |
| Newton on the logarithm of supply over demand | 48 | 39 | 36 | 113 | |
| damping for each seller | 49 | 42 | 47 | 112 | |
| more damping where lanes are unsold | 43 | 41 | 30 | 90 | |
| as for one product, from another plan | 41 | 37 | 38 | 102 | the base for the rest |
| softness of at least half the dearest payment | 28 | 28 | 27 | 45 | |
| four times the softness for coarse bids | 25 | 24 | 24 | 68 | |
| both | 24 | 21 | 23 | 45 | |
| **both, and no stage at ten times the softness** | 14 | 14 | 15 | 45 | chosen |

No change to the method helped, and a smoother problem did. A slump of the whole fleet still takes 45 evaluations, which we estimate at 1.1 s.
In the simulator, one run each, `steady` got 0.9961 before and after all of this, `region_loss` 0.9939 and 0.9940, and `uneven` 0.9940 and 0.9941.

## The thread

Half a second is too long for leases to wait, so a solution of over 4,096 bids runs on a thread. Counting hosts and making bids stay on the coordinator's, and take 50 to 75 ms. Taking in reports uses 3 to 6% of a core.
The design dropped a solution after any operator's change. With 150 teams, that could drop them all. Routes name products by id, so only a change of the fleet's part drops one.
The simulator solves at once, so it does not show this delay.

## Bytes

| a second | designed | measured |
| --- | --- | --- |
| all matchers' reports | 26 MB | 34 to 40 MB |
| the part that reaches every coordinator | 2 MB | 2.6 to 3.0 MB, without answers by depth |
| sums for the planner | 6 MB | 5.7 to 6.8 MB, from one coordinator a region |
| the largest report; a plan | 65 KB; 80 KB | 105 to 124 KB; 90 to 97 KB |

Coordinators' sums take no turns, since the matchers' turns already bound them.

## Smaller choices

- Products are ranked for the fine grain by their baselines' stated lane time, which no price moves.
- The price past which a seller oversells is the highest of the products' own. One taken over all requests would lie below everything that a small, valuable product bids.
- A step of routes is judged for each product against the lanes that hold it, or a scarce pool could be swamped while its region looked even. The bar for chance rises with the number of products.
- A matcher reports early only when its total jumps. One product's jump shows in the next report.

## Separate fleets

How many hosts do eight products need on fleets of their own, to be worth what they are on 28 shared ones? The scenario is `products` with eight products on three classes, in two regions.
Hosts were added in the shared fleet's mix of classes and regions, each to the product that gained most. Then single hosts were moved while that gained. So the split knows the traffic, the launch and the fault beforehand, and four products have a single host and no spare.
Each figure is one simulated run of each fleet, in thousands of worth a second.

| allocator | shared, 28 | separate, 28 | 29 | 30 | 31 | 33 | 34 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tariff` | 94.4 | 93.9 | 94.2 | 94.5 | 95.1 | 95.8 | 95.9 |
| `reference`, by which the hosts were split | 93.9 | 91.5 | 91.8 | 92.1 | 92.7 | 93.6 | 94.1 |

Under Tariff, separate fleets need 30 hosts, which is 7% more, beside routers and coordinators for each. We first took `reference`'s 34 for the answer, but it does much worse than Tariff on small fleets.

## Random edits of products

`ProductLife` adds, edits and removes products, on half of its seeds under random faults. Of 203 seeds, 127 and 179 failed, both for one cause that is still open.
A removal was rejected, since the product had gone already. The product came back, and a late copy of the removal was then applied. A version remembers only the ids of changes that succeeded.
