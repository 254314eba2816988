# Deep cuts: a budget below the baselines' cost

## The problem

An operator's cut was divided by prices, and spread over every host. Below the baselines' cost that fails in three ways.

- Baselines are whole. A host with room for 1.9 a second runs one. A cut to a tenth of their cost gave a goodput of 0.67.
- Prices favour the classes that are best at depth, and no depth is bought any more.
- The planner mended some of that, but only after the reprieve, and only if it was there. Its moves also idle the budget.

## The design

The plan records each region's demand and each class's baselines for a lane, so the version that makes the cut can choose well by
itself. It hands the fleet's budget to the regions that answer the most, gives each cell's part to its best class, and rests hosts
until a lane has room for 20 baselines a second. The planner divides an overloaded budget by the same function, and picks hosts in the
same order, so it seldom has anything to move.

The cut raises no host, and every host that it rests leaves a hold. The rule for allowances is therefore unchanged, and the property
test for mixed versions now makes such cuts too.

A resting host has no allowance and still serves out the reprieve, so matchers time reprieves as well. A raise readmits resting hosts.

## Measured

All simulated, but for the last paragraph. Before is 3d29a35, which already has the planner's [crews](crews.md); after is 3aa76b1. The 240
runs (seeds 48360 to 48599) draw one to four regions, their hardware, a deadline and a cut to 0.1 to 0.66 of the baselines' cost.

| 40 runs each | mean goodput before | least | mean after | least |
| --- | --- | --- | --- | --- |
| the fleet is cut | 0.990 | 0.755 | 1.024 | 1.000 |
| one region is cut | 1.018 | 0.977 | 1.029 | 1.000 |
| and coordinators fail | 0.937 | 0.585 | 1.028 | 0.995 |
| and routers fail | 0.991 | 0.825 | 1.029 | 1.001 |
| and hosts fail | 1.002 | 0.902 | 1.023 | 0.965 |
| and it is raised again | 0.977 | 0.733 | 1.030 | 1.003 |

Goodput passes 1 because a window may hold 1.046 budgets. The checker failed 22 runs before and 1 after, for two refusals. No window held more
than 1.047. An independent checker judged the first 48: 4 failed before, and none after (b044e76). Cuts that leave room for the baselines
scored 0.877 of the optimum before and 0.878 after, over 60 runs.

In 120 harsher runs on the public fleets (48720 to 48839), a fault may take all of a region's routers or coordinators. Mean goodput rose from 0.999 to
1.024, but 17 failed before and 18 after. Fifteen of the 18 have such a fault. Either the checker then [lets the cut
wait](reprieves.md#what-no-system-can-do), or the silent region [keeps its part](lending.md#what-cannot-be-lent). A region that the cut favours strands more, so
one run fell from 0.93 to 0.90. Two refuse 44 and 6 requests in the 0.1 s before the cut is due. The last led to the receipt's wait, below.

Three runs on real processes, of a version just before 3aa76b1, gave 1.02 to 1.04 and a peak spend of 1.045. The machine's load was 150.

## What else it turned up

| finding | change | before | after |
| --- | --- | --- | --- |
| A batch that ran across the reprieve's end was paid for at the old pace. A restarted host knew nothing of it. | No batch is given time past the end, which let the reprieve grow from 1.95 to 1.992 s. | 16 of 300 aimed runs passed a host's allowance, by up to 16% | 0 |
| After an outage of the store, the planner ended a reprieve before the operator's receipt had come. | It waits 0.6 to 1.2 s for a cut that it has only just seen. | 5 of 60 runs refused early, 2,896 requests | 0 |
| One host's measured speed wanders by a tenth, and the budget followed it from region to region. | Lane time moves for a gain of 20%, where it was 8%. | 0.97 to 1.01 on five seeds | 1.00 to 1.02, at 16% and at 30% |

Wrong guess: that the worst known run, at 0.37, came from its router faults. It raises the budget tenfold at 19.78 s, and the checker counts the raise for
all of second 19. It gives 0.41 now, and 0.96 with the raise at 19.02 s. A raise still takes the rest of one plan's write and one write of its own.

## Regions that fill

`FullRegion.*` has two regions on a tiny allowance, and room 96 ms away of 120. One seed in five refused a request or two. A trace of 13 showed three causes.

| cause | change | of 200 seeds, refusing | and with no stalls |
| --- | --- | --- | --- |
| | none | 43 | 17 |
| The plan sent it to a crowded cell abroad, and the bounce put the room out of reach. | It goes to the room at once. | 22 | 7 |
| A baseline ran over its estimate into a full window, and was stuck. | A host is blocked until there is room for 1.4 baselines. | 25 | |
| | both | 17 | 2 |
| | both, and hosts bounce what lacks a quarter to spare | 25 | |

The fixed 1.4 shut out hosts with room for only one baseline, and took one run's goodput from 0.96 to 0.89. The margin is now half a baseline, and at most 4% of a
window. On 200 new seeds, 44 runs refused before and 22 after; with no stalls, 30 and 1. The third cause remains: the simulator stalls processes
for up to 20 ms, which is all that the way to the room leaves.
