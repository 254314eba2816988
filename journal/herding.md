# Showing that gateways do not herd

## The problem

The claim is that no region's inflow overshoots by 5% when 4,000 gateways act on prices 5 s old. Our first runs with 4,000
gateways had peaks of 3 to 10%, and showed nothing, for two reasons. At that traffic chance alone gives a second's inflow a
deviation of 2.6%. And no gateway was stale: cutting it off from the control plane leaves it current, since versions ride
with the requests.

## Options

| to make prices old | |
| --- | --- |
| Isolate routers from the control plane | They learn from their neighbours at once. |
| Stop the planner for 5 s | The plan is then late once, and not always old. Delayed feedback, which makes a herd, is never tested. |
| A lab allocator that delays every plan and cell price by 5 s (chosen) | It runs in the simulator and on real processes, and the product has no branch for it. |

Against chance, the simulated run has ten times the hosts and traffic, which leaves 1.1%. One machine cannot carry that on real
processes, so there three seeds are averaged in windows of 2 s, which leaves 1.4%. A herd follows the change in demand, so it
survives averaging. `naive` is the control: the same measure gives it an overshoot of 62%.

## What we found

The overshoot was 2.4 to 3.7% with fresh or old plans, simulated or real. That is about what chance gives the highest of a
hundred windows. The planner solves routes from demand and not from the last inflow, so delay has no loop to upset. More seeds later found
[one fault](#lost-reports), and a look inside the regions [another](#the-herd-between-cells).

The simulated run took 30 s of processor time for each second. Nearly 40% of that is 24 matchers scanning their
thousands of gateway links at each pulse.

## When a region's own users return

They come on top of the traffic that the others still send it. In the second after a rise from 300 to 1,500 requests a second, its
inflow was 11% over the settled level with fresh plans, and 34% with plans 5 s old.

We first called all of that unavoidable. With fresh plans it was not. A matcher reports early when its count jumps, but the first plan
takes imports away as fast as the region's own users come. The count can then look steady, and the next report is up to 0.75 s away.
Simulated, at three times the size, the mean of five seeds; each row adds to the one above:

| | excess in that second |
| --- | --- |
| before | 10.9% |
| a region that must shed 8% of its capacity is relieved in one step | 9.2% |
| three more reports follow a jump, 0.2 s apart | 4.0% |
| solutions may be 0.1 s apart, for 0.2 (c1fd7ec) | 2.8% |

Reporting at a jump of a tenth, for a fifth, gave 7.8% in place of the third row. On five new seeds, at four times the size with 400
gateways, the excess fell from 12.1% (10.0 to 13.7) to 3.6% (0.7 to 6.4). Chance alone gives one run a deviation of 1.3%. We did not
repeat the run with 4,000 gateways.

## Recalls

With plans 5 s old the 34% stayed, and we wrote that it must. It is the imports, and their senders' own arrivals are the same whether or not
the other region's users return. That overlooked the beats that each gateway already gets from two cells of every region.

| what senders could go by | |
| --- | --- |
| Nothing: the region's own gateways send the newcomers abroad (not built) | A gateway's arrivals rise in the same way when its siblings die, and exporting then would flood the others. |
| The cells' prices, or their whole load (not built) | Both fall when senders act, so this is the loop that herds. |
| The cells' count of their own region's users, held against the plan in hand (chosen, c361eae) | No recall changes that count. |

Simulated with 400 gateways, at four times the size, on new seeds. The figure is the highest second after the users' return, over the settled level.

| | before | with recalls |
| --- | --- | --- |
| fresh plans, five seeds | 2.3 to 5.6% | 2.8 to 3.8% |
| plans and prices 5 s old | 32 and 33% (two seeds) | 2.5 to 4.1% (five) |
| the counts 5 s old as well, two seeds | | 32 and 33%, and at most 3.2% once routes follow |

So the gain comes from one fresh number. With nothing fresh the old argument holds, and recalls do no harm.

We tried to make recalls herd, with users who come and go every 1, 2.5 or 5 s, two regions that return at once, and a small return. The share of optimum
was never lower than before, and on old plans it rose by up to 0.015. On fourteen scenarios with three to nine seeds each, the mean share moved by
at most 0.0005. With every process stalling 20 times a second, `herding` lost 0.001 on fresh plans and gained 0.003 on old ones. Of 240 random-fault seeds,
8 broke a promise before and 9 after, and the share went from 0.931 to 0.935.

## Lost reports

On two of those five seeds, the old code overshot by 12 and 16% on fresh plans, and on a third by 7%, while the region was cheap. In that phase half of the routers lose
the control plane, and a matcher loses a report or two before it finds another way. Its partner still reported the cell's hosts, so the planner saw capacity without demand.
A matcher's last report now stands for up to 2.6 s, unless its partner has taken on the requests. The same five seeds give 2.7 to 4.9%, where chance is 1.7%.

## The herd between cells

The first run with recalls and 4,000 gateways still overshot by 4.6%, four deviations of chance. The planner's input showed why. On old prices, two cells of one region traded
a third of their traffic every 5 s, for ever: one went from 3,700 requests a second to 1,850 and back to 3,900. A region's inflow hides that. But cells report at
different moments, so each swing looked like a change in demand, and brought a wrong plan.

Gateways weighed a cell by its price to the power -0.6, on the belief that price rises in proportion to load. It rises with about the 2.5th power, so each
round of old prices left 1.5 times the error that it found. Shares of optimum, simulated with cells of 9 hosts, one seed:

| power of the price | `herding` on old prices | `region_loss` | a quarter of the hosts turn slow |
| --- | --- | --- | --- |
| 0.6 | 0.985 | 0.988 | 0.966 |
| 0.3 | 0.989 | 0.986 | 0.964 |
| none | 0.989 | 0.985 | 0.959 |
| 0.2, and 0.6 of its mean over 8 s (chosen, 587f953) | 0.989 | 0.987 | 0.966 |

On three new seeds, `steady` on old prices went from 0.987 to 0.993, which is its share on fresh ones. Six scenarios on fresh prices moved by -0.0003 to +0.006.
With 4,000 gateways on old prices, two new seeds then overshot by 3.0 and 2.4%.

## What is left on real processes

In three sets of real runs on a busy machine, the users' return stayed under 5%, but the cheap phase [did not](../docs/results.md#herding-on-old-prices).
In three more runs on fresh plans, the planner's figure for a steady region jumped by 10 to 25% again and again, and 17 to 27 plans came in 23 s. A stall bunches
requests, so one report has too few and the next too many, and the planner allows only for Poisson noise. The old code was as unsteady in three alternate runs.
A jump of under a fifth could be made to last two reports before it counts, now that recalls cover the wait. That was not built.
