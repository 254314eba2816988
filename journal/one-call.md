# One call a request

## The problem

A service that ranks in one call cannot go on from its baseline. So every deep request called it twice, the first call's work was thrown away, and any side effect happened twice.

## The options

| option | why not, or why |
| --- | --- |
| The matcher fixes the depth, and the host runs it as a baseline. | The depth is chosen before the wait, so a queue could no longer be cut. The call would also escape the pacer, which holds the mean spend. |
| The host holds the baseline back, and starts it beside an overdue call. | The fallback would go to the replica that is stuck, and need a free lane there. A ranking would have two stages open. |
| **The host chooses when a lane comes free, and the matcher's hedge is the fallback.** | The knapsack already prices a step as its cost beyond the baseline's, which is just what a replacement costs. The fallback goes to another replica, within the budget for resends. |

Such a job waits among the baselines. When a lane takes it, its aim is final, and a deep call passes the meters as optional work. A copy of a request gets only the baseline.

The hedge used to come after a third to a half of the time, which a sound deep call may take. For these requests it comes after two thirds, and the host plans a call to end by five sixths of that. Neither share was tuned.

A plain error is followed by the baseline on the same host. Through the matcher, a service that fails only at one depth would have each host in turn benched for it, and a lone host would have no fallback. A busy or lost call does go through the matcher, since a second call would add to the trouble.

To forbid second calls is one rule in the dispatcher: after any attempt but a bounce, nothing is sent. A gateway also refuses a caller's copy.

## Real processes

Four mock replicas of two lanes, with depths of 8, 24 and 64 ms and qualities of 1, 1.3 and 1.5, at a deadline of 300 ms. Values were lognormal. Three runs of 6 s each, in turn, on a machine with a load of 45 on 32 cores. Nothing was refused.

| requests a second | calls a request: two calls | one call | quality by value: two calls | one call |
| --- | --- | --- | --- | --- |
| 75 | 1.96 to 2.00 | 1.000 | 1.485 to 1.499 | 1.497 to 1.500 |
| 150 | 1.68 to 1.72 | 1.000 to 1.002 | 1.402 to 1.425 | 1.430 to 1.451 |
| 450 | 1.09 to 1.14 | 1.000 to 1.001 | 1.103 to 1.163 | 1.108 to 1.213 |
| 150, and a replica hangs | 1.56 to 1.59 | 1.008 to 1.018 | 1.353 to 1.375 | 1.387 to 1.404 |

The gain in quality is small, and within the noise at the highest rate. The client saw three late answers with two calls, and none with one.

## Simulated faults

Six replicas of two lanes, with calls of 5 to 50 ms, at 600 requests a second and a deadline of 180 ms. Each row is ten seeds that the design had not seen, and 72,060 requests. No response was late.

| fault | refused, with a fallback | without second calls |
| --- | --- | --- |
| a replica is killed | 0 | 36 |
| a replica is paused | 0 | 63 |
| a replica is 20 times slower | 0 | 233 |
| half of the routers are killed | 0 | 208 |
| half of the routers are paused | 0 | 356 |
| the budget is cut to 0.4 | 0 | 0 |
| all replicas are three times slower | 54, and 32 in the worst run | 120 |
| random faults in three regions, of 240,407 requests | 5, all in one run | 667 |

With a fallback, the worst run made 1.007 calls a request. Without, no request had two in any run. A ranker that works in stages refused 1 under the same random faults.

## What it costs, and wrong guesses

- I expected that when all replicas slow down, only the 12 calls under way would be at risk. But each lane is then held for 150 ms, and the queue behind them is lost too.
- Under the cut to 0.4, the gain over the baseline was 0.200, against 0.213 for a ranker that works in stages (one seed). A whole call needs more headroom than a part.
- Twenty times slower is past the tenfold that budgets are promised to hold through. There, without second calls, a host spent 1.06 and 1.11 of its budget in two of ten runs. With a fallback, in three runs the slow host handed baselines back as over its limit, when its grants showed room. Other hosts served them. At ten times slower, which the tests use, neither showed in ten seeds.
- Under random faults the checker reports `answers_in_overfull_calls` for about a tenth of the answers. With no clock drift it reports none. It leaves 3 µs for rounding, and a drift of 0.02% takes 10 µs from a call of 50 ms. A second call used to hide that.
