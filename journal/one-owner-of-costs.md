# One owner of costs

## The problem

A gateway's `CostScales`, a matcher's `Trials`, and a host's `Pace`, `FearedCosts`, `WastedTests` and `Job` all corrected one number, and about 40 files in `bugs/` came of it.
Two roots showed in those files.

1. **One figure served both prices and the meter.** Each fix that made it safer thinned calls, and each that filled calls overspent. The last such bug took a host to 1.3 to 1.7 of its budget.
2. **Five rules decided when to run work that seemed too dear:** a gateway's turns to insist, its rounds of probes, a matcher's gates, a host's doubling gap, and its budget of wasted tests with ranks of seniority.
   Each had its own clock, and several bugs were one rule using up another's turn.

## What we do

[The folder](../src/tariff/cost/README.md) states the invariant.

| | before | now |
| --- | --- | --- |
| a caller's statement | a guess at its unit from how it compares with the policy's figure, in four cases | divided by its source's mean; a property test scales it by 2^40 and 2^-30 and gets the same bits |
| a source that is not measured | believed from 1 to 8 times the policy's figure, and else feared | the policy's figure, and one item first |
| the table | by position, and emptied by any change of a scorer | by name, with room in its key for a product or a cache's state |
| the meter | the mean, sometimes raised | [an upper bound](bugs/shared-baselines-that-turned-full-overspent.md) that the policy can declare |
| work that seems too dear | five rules | a queue of debts, repaid out of 2% of the allowance |

The gateway keeps the means by source, since the matcher, the planner and tenants' shares all need them, and it sees far more of a source than a host does. The host keeps its pace. We did not build one table on the host.

## What we tried

**Statements that are only relative, even to the meter.** The commit "Give costs one owner, with statements that are only relative" has this design. It deletes the room that a host holds and saves for a long item, about 170 lines,
and serves a unit of any size at once on any host, which is a known issue otherwise. But a new source that truthfully states 0.6 s an item then takes a host at 0.3 to twice its budget, which
[had been fixed](bugs/a-test-of-a-unit-overspent.md). No design has both, and a refusal is better than an overspend. So a statement is relative for prices, and an upper bound for a probe's first item.

**A probe for every request of a new source,** free if it is borne out. That [collapsed hosts whose calls are shared](bugs/probes-of-many-new-sources-filled-the-lanes.md): its extra calls are not free.

**Judging a probe by its first item.** An item of 0.4 ms, against a prior of 0.05, moved the forecast only to 0.28, and a cold cache would mislead the other way. A probe now goes on until its items have taken 1.5 ms, or bear out its plan.

**A first call of one patience for a baseline that seems too long.** It wasted 30 ms, which held up the next probe for a second. It is now 3 ms.

**Three debts for each caller** let one with a new surface for each request waste 3.0% of a host's allowance in 10 s, and the test allows less. It is two.

## Measured

All simulated. The share of the optimum, on each scenario's own seed; with `--machines free` in brackets:

| scenario | 0.3.0 | now |
| --- | --- | --- |
| `steady` | 0.9962 (0.9962) | 0.9960 (0.9962) |
| `accelerators` | 0.9348 (0.9376) | the same |
| `heavy_baselines` | 0.8510 (0.8999) | the same |
| `costly_calls` | 0.9814 (0.9820) | the same |
| `bad_estimates` | 0.9916 (0.9907) | 0.9917 (0.9907) |
| `fast_cards` | 0.9848 (0.9924) | the same |
| `bidder` | 0.7985 (0.9773) | the same |

We had expected shorter first calls to cost accelerators something. They do not get shorter: the bound asks only for room in the window, which a right policy always has.
These scenarios state no costs in requests, so they show only that nothing else moved.

The bound costs something where the policy is far too high. Three one-lane hosts with shared calls, whose class's `speed` is understated; lift over the baselines' worth, and requests refused of 8,400 (28,000 at 0.9), on one seed:

| a call costs | allowance | understated | 0.3.0 | now |
| --- | --- | --- | --- | --- |
| 2 ms | 0.9 | 10 times; 100 times | 0.398; 0.277 | 0.398; 0.275 |
| 2 ms | 0.3 | 10 times; 100 times | 0.139; 0.109 | 0.136; 0.047 |
| 10 ms | 0.9 | 10 times; 100 times | 0.114; 0.020, 40 refused | 0.114; 0.022, 40 refused |
| 10 ms | 0.3 | 10 times; 100 times | 9 refused; 10 refused | 9 refused; **6,246 refused** |

In the last row baselines fill the allowance even with a right policy. No host can tell that from lists that are about to turn full, so it is a known issue, which a right `speed` or cost ends.
Hosts that can count the items [have since been spared it](bugs/an-overstated-cost-refused-counted-items.md).

## What is left

- `Pace` still has its own rule for stale figures: after 5 s, work is chosen by the policy's figure if that is lower. It costs nothing when it is wrong but one request's plan, and matchers need it to send any work at all.
- The learned model still scales costs by a request's features, on top of the table.
- A request with stated costs carries its statements to the host, which is one allocation on each hop. The table itself makes none for a known source.
- The probe of a long item goes to whichever host its price picks, and no longer to the roomiest. So several busy hosts may save up for it at once, for 3 s at most.
