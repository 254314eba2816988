# A line for each scorer

**This is not in the product yet.** It is commit dce178d8, which the next one reverts. Eight simulated fault tests failed with it, untraced, and several of those also fail on other seeds without it. Revert the revert, and trace them.

## The problem

A host measured its baseline, and every other scorer against that. So a change of the baseline's figure moved them all, and five rules undid that where it was wrong:
for a new baseline, a new policy, lists that turn full, an overstated baseline, and a baseline that had stopped. [Two bugs](true-costs.md) came of the last.

## What we do

`CallCost` fits one scorer's line to its own calls. The baseline only warns. If it has slowed since a scorer's last call, the next call's upper bound has room for the same.
If it has sped up, a dear figure is stale. A dear figure also lasts only as long again as it had held, which replaced a count of first calls and the spells of the dearest pace.

The filter learns how much calls scatter. Where one request in five cost twenty times more, it had settled at a third of the mean, so plans were cut by deadline and not by value.
The reranker now reaches 61% of the value, against 34% without this (real processes, one run each).

## Wrong guesses

- **One lapse for all scorers.** A host that had been slow for 8 s then got no work for 5 s more. A dear baseline is stale after 0.4 s, as before.
- **Linear errors with the logarithm's slopes** took the mean to 3.5 times the truth.
- **Ignoring all later calls of a request** where calls scatter would drop the wide calls that tell items from the fixed part. Only those of unusual requests are ignored.

## Measured

Simulated shares of the optimum, on each scenario's own seed:

| | `steady` | `accelerators` | `costly_calls` | `bad_estimates` | `fast_cards` | `heavy_baselines` | `handoffs` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.9961 | 0.9477 | 0.9814 | 0.9928 | 0.9824 | 0.8779 | 0.9952 |
| now | 0.9962 | 0.9493 | 0.9810 | 0.9929 | 0.9825 | 0.8807 | 0.9951 |

Every optional scorer's figure differs by a little noise, so every simulated run takes another course. Eight fault tests of about 870 then failed, most by a request or a hundredth. They are not traced.
