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

**A probe for every request of a new source.** With shared calls, each makes three or four calls of its own until its gateway has the first answer. So a host remembers for two deadlines that a probe has borne a prior out,
and the rest of the burst skips theirs. We reasoned this out and did not measure the design without it.

**Judging a probe by its first item.** An item of 0.4 ms, against a prior of 0.05, moved the forecast only to 0.28, and a cold cache would mislead the other way. A probe now goes on until its items have taken 1.5 ms, or bear out its plan.

**A first call of one patience for a baseline that seems too long.** It wasted 30 ms, which held up the next probe for a second. It is now 3 ms.

**Three debts for each caller** let one with a new surface for each request waste 3.0% of a host's allowance in 10 s, and the test allows less. It is two.

## Measured

With the upper bound alone, `accelerators`, `costly_calls`, `fast_cards` and `heavy_baselines` kept their share of the optimum to four digits (simulated, one seed, processors free).

## What is left

- `Pace` still has its own rule for stale figures: after 5 s, work is chosen by the policy's figure if that is lower. It costs nothing when it is wrong but one request's plan, and matchers need it to send any work at all.
- The learned model still scales costs by a request's features, on top of the table.
- A request with stated costs carries its statements to the host, which is one allocation on each hop. The table itself makes none for a known source.
- The probe of a long item goes to whichever host its price picks, and no longer to the roomiest. So several busy hosts may save up for it at once, for 3 s at most.
