# Prices where classes hold different scorers

## The problem

Every scenario gave each class all four scorers and 25 depths. Real fleets keep a heavy model on accelerators alone, and have two or three depths.
There [the price ran away from an idle accelerator](bugs/a-price-ran-away-from-an-idle-class.md).

A trace of one simulated cell confirmed the cause. With no backlog anywhere, the common move was 1.02 to 1.13 at each of 17 readings over 12 s, and the level
sat just under the lowest price of the predicted band. That bound came only from requests that had won the dear class, so it rose with the price.

## The options

The real case has two processor hosts and one accelerator, at 30 requests a second, one run each. The simulated figures are from 100 random cells of two or three
classes, half of them under a divided budget. A cell fails if its idle classes could easily have added 0.5% to its worth. The lift is the mean worth above the baselines'.

| matcher | planner knows placement | real: share with the heavy model | cells that fail | lift |
| --- | --- | --- | --- | --- |
| samples the winning class (before) | yes | 0% | 2 | 0.3251 |
| the same, and an idle class takes no jump upwards | yes | 0% | 1 | 0.3252 |
| samples each depth on the class that offers it best | yes | 98% | 0 | 0.3253 |
| both | yes | not run | 0 | 0.3252 |
| both | no | not run | 11 | 0.3149 |
| samples the winner, but for depths that it lacks or that cost under half elsewhere (chosen) | yes | 97% | 0 | not measured |

Pinning the heavy model served 93%.

We expected the rule for idle classes to cure it alone. It does not, because the bound that keeps an idle cell's prices from sinking for ever comes from the same
censored samples. Beside the new sample it gains nothing, and it does harm: in a sparsely used cell most hosts have no backlog, so every class looks idle and
no price can jump. After a deep cut, such a cell got 0.925 of the optimum where a test wants 0.95.

Taking every depth from its best offer scored a little higher on `accelerators` (0.937, with the rule for idle classes), but failed six fault tests. It also judged what fits
by the present backlog, which moved the prices even of cells with one class. The chosen rule leaves those cells exactly as they were. Two of the tests sit close to their limits: with a margin of 1 in place of 2, the
sparse cell got 0.9485, and with 4, busy accelerators spent 98.8% of their budget where 99% is asked. With no switch for price at all both pass, but a class that is merely bad at a depth would then stand for one that is good at it.

Our first random test kept all 25 depths, and found no idle class in 40 cells with the old matcher. Each class then has some cheap step of its own, which keeps the bottom of
the range low. The fault needs few depths.

## What it costs elsewhere

Shares of the optimum, simulated with each scenario's own seed. "After" is the matcher's change alone.

| | `steady` | `uneven` | `accelerators` | `heavy_baselines` | `region_loss` | `deep_cut` |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.9962 | 0.9939 | 0.9348 | 0.8510 | 0.9937 | 0.9945 |
| after | 0.9961 | 0.9942 | 0.9361 | 0.8510 | 0.9939 | 0.9916 |

On four more seeds, `deep_cut` lost 0, 0, 0.0010 and 0.0004.

## Left open

The planner knows which depths a class has, but not which of its hosts. If hosts of one class differ, a crew can rest the only one with a scorer.
