# Crews: which hosts get a divided budget

All figures are simulated, with one seed each unless they count runs.

## The problem

A pool's allowance was spread over all of its hosts. On 48 hosts under a budget of 0.1, each could spend 18 ms in a deadline, too little
for deep work, and the share of optimum was 0.74. A slow host kept its part too, and did a third as much with it.

## How few hosts

Fewer hosts are better for quality and worse for faults. While the planner or the store is down, nobody can call on a host that rests.
So we killed the coordinators and then a random half of the hosts, ten times in each of six capped regions whose baselines fit in half.

| share of optimum | all hosts | at least 2.5 / (1 - load)² (2077561) | 5.6 / (1 - load)² | sized for that loss (41b5b7f) | and no move from 0.35 (chosen) |
| --- | --- | --- | --- | --- | --- |
| 48 hosts at 0.1 | 0.735 | 0.989 | 0.961 | 0.955 | 0.964 |
| 24 hosts at 0.16 | 0.865 | 0.976 | 0.918 | 0.857 | 0.863 |
| 240 hosts at 0.16 | 0.872 | | | 0.986 | 0.966 |
| 24 hosts at 0.3 | 0.955 | 0.993 | 0.970 | 0.954 | 0.954 |
| `steady`, fleet budget 0.24 | 0.961 | 0.967 | 0.967 | 0.964 | 0.964 |
| runs of 60 that refused | 0 | 11 | 1 | 1 | 1 |

Wrong guess: that spreading a crew evenly by number made it safe. It does against a range of hosts, and the random-fault seeds showed little.
The third rule passed the 60 runs, and then refused in 2 of 6 others on 24 hosts at 0.16, where baselines take 0.4. So the size now follows from
the loss itself, and small busy regions give up the gain. Mixed fleets never had much: closing a class had already concentrated their budget.

The last column came from `churn`. After a mild cut the planner moved a pool from 0.53 to 0.87 a host for no gain, the store lost its leader in
mid-move, and the region spent 0.89 of its budget for two seconds.

One more fault showed under a deadline of 0.8 s. A matcher took an overdrawn host for busy for half a deadline, long after it had paid.
A bound of 90 ms took ten hosts at 0.2 from 0.70 to 0.99.

## Slow hosts

| share of optimum | before | the planner shuns them by price | they come last in their crew (chosen) |
| --- | --- | --- | --- |
| 20 hosts at 0.45, 40% at speed 0.3 for 10 s | 0.861 | 0.986 | 0.987 |
| `steady`, fleet budget 0.4, 30% at speed 0.3 | 0.886 | 0.951 | 0.935 |
| `steady`, region budgets 0.5, half at speed 0.5 | 0.920 | 0.893 | 0.928 |
| `long_deadline`, fleet budget 0.25, none slow | 0.877 | 0.803 | 0.885 |

Shunning could move a slow host's part to another class. But it moved the prices that it judged by, and wrote over 100 versions in 14 s. It also took
noisy costs for slowness, and needed trials to see a host recover. It was never committed. An order within the pool needs no state in the planner,
and no trial: a host that rests is not missed until the crew must grow, and then it is measured again.

## Idle steps added up

Each step could take back a quarter of its limit however much was idle already. With a step every 60 ms, a third of the budget lay idle at the start
of `steady` under a fleet budget of 0.2, and 29 requests were refused. A step now waits for room. Steps are also smallest in a planner's first second,
when it has counted only part of the demand.

## What the failing seeds had in common

We printed each plan beside each quarter-second's spend and refusals, for about 30 random-fault seeds that failed, most of them under caps.

| cause | outcome |
| --- | --- |
| Hosts fell silent while the store or the planner was away, or along with a matcher. Closed classes stood idle. | The commonest. It [cannot be lent](lending.md#what-cannot-be-lent), but for a second protocol between a cell's matchers, which is still not built. |
| After any outage of the store, coordinators listened for 1.5 s, though they had heard the fleet throughout. | Mended (c53c400). In 360 runs under tight caps, refusals without cause went from 10,560 to 10,184. |
| What was left in reach was within a few percent of the baselines' cost, and a move or a burst tipped it. | Not mended. |

From 5d434ed to 41b5b7f, which includes other changes. Runs that fail the checker, refusals without cause, and mean share of optimum:

| random faults | before | after |
| --- | --- | --- |
| the 21 seeds that [failed for lack of room](failure-tests.md#a-third-thousand-seeds) | 16, 157, 0.785 | 14, 164, 0.797 |
| 47500 to 47739 | 7, 385, 0.935 | 4, 375, 0.936 |
| 48000 to 48119, with a fleet budget of 0.4 | 26, 8,119, 0.830 | 26, 6,848, 0.837 |
| the same, with region budgets of 0.35 | 25, 9,048, 0.839 | 26, 8,815, 0.844 |

No second of any region or fleet passed 1.047 times its budget. So crews mend quality, and hardly change how often faults cost refusals.

## At full size

With crews, most hosts can be excluded, and a cut leaves a hold for every pool. Two lookups that scanned all holds for each
host had been cheap until then. They now look only at the host's own cell or pool (36d53d6). In processor
time, from one run each of a paper fleet of 30,000 hosts after three cuts in a row, with 2,100 holds and a state of 250 KB:

| what | before | after |
| --- | --- | --- |
| a matcher works out its hosts' allowances | 5.2 ms | 0.03 ms |
| an operator's raise | 94 ms | 26 ms |
| a plan | 110 ms | 56 ms |

A plan with no holds takes 12 ms there. What is left was not profiled.
