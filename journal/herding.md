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

## What stalls did to the planner

With 100 real gateways on old prices, the cheap phase missed the target in four sets of three runs: 5.7, 5.0 and 16.8% on a busy machine, and 6.0% on a quiet one.
The planner's figure for a steady region jumped by 10 to 25% again and again. We blamed requests that a stall had bunched. That was the smaller part.

The simulator did not show it: 2.4% at the same size, and 2.6% with every node stalling 20 times a second. Its callers never stall. A temporary patch that
stalled them too gave 5.4%, and the matchers' reports of a real run then showed the same chain:

1. After a late timer, a caller keeps a wider margin. With timers 2 ms late, the margin passed a sixteenth of the deadline, where a request's first age began.
2. So a region's requests wandered between two ages. Each age had its own rate, which started afresh at each move, and the two no longer added up.
3. That brought about 20 plans in 24 s. Each changes which requests travel. The load on the cheap region stays, but its count of requests wandered
   between 750 and 900 a second.

| part of the cheap region's deviation in a window of 2 s, in one run | |
| --- | --- |
| Poisson arrivals and the gateways' picks | 2.5% |
| with plans 5 s old, and rare stalls | 2.6% |
| with callers that stall as well | 4.7% |

So neither the picks nor the delay added anything, and the rest was the planner. The options, simulated with all nodes and callers stalling four times a second for up
to 30 ms. Overshoot is the mean over all sets of three among eight seeds, and these are the seeds that we tuned on. From the third row on, averaging pauses after a jump, and from the fourth, recalls count both matchers.

| | overshoot while cheap | plans in those 24 s |
| --- | --- | --- |
| before | 5.4% | 22 |
| jumps sought in a region's sum, a mix that fades over 6 s for 2, and a first age at a seventh | 3.2% | 12 |
| and a jump must add or take 0.15 s of requests to be believed | 2.7% | 1 |
| 0.06 s | 2.8% | 4 |
| the same with the first age still at a sixteenth | 4.1% | 7 |
| 0.08 s, and the first age at a ninth (chosen, 293d4ab) | 3.0% | 4 |

- **Longer doubt** leaves a region idle for longer when its users go. The least that a region spent in `herding` fell from 0.97 to 0.95.
- **A seventh** would have taken a lost region's users for local ones, [which once cost 0.024](unseen-scenarios.md).
- **No averaging for half a second after a jump** was kept. Without it, readings from the middle of a ramp left the returning region 2.9% over, for 1.5%.
- **The steadier estimates** let routes move for an error of 3.5%, for 4.5%.

On real processes, alternating on three new seeds at a load average of 40 to 75, the overshoot went from 4.6% to 2.7%, and the plans in that phase from about 20 to none. Three more
new seeds gave 3.2%. Both sets were of nearly the final code. [The results](results-of-0.1.0.md#herding-on-old-prices) have the final one.

In the simulator, on fifteen scenarios with three new seeds each, the mean share of optimum moved by -0.0002 to +0.0012, and the worst 3 s by -0.007 to +0.004.
Of 156 new random-fault seeds, 4 broke a promise before and 3 after, with the same mean share.

Three other faults turned up:

| fault | before | after |
| --- | --- | --- |
| A region's gateways had moved to a cell's standby, and those abroad read only the owner's turnout, so recalls lapsed (98cac3a). | 328 imports a second | under 60 |
| Crews were formed only when some input next moved, up to 2 s late (0ffef65). Share of optimum of a short run on a tight budget, 40 seeds. | 0.932 | 0.956 |
| A host let an optional batch finish though the baseline behind it had no slack (19b7da8). Refusals in 100 runs with a 60 ms deadline and a 50 ms way. | 10 | 5 |

Those 100 runs are of `ShortDeadline.RoomFarAwayIsUsed` on other seeds. Before and after, they also refuse about 40 requests that were in flight at the kill, so
that test's "none" holds on only two seeds in three.

## What is left

When gateways change matchers, reports of different moments can count a region twice for 0.2 s. A jump that large is believed at once, and brings a wrong plan and its
correction. Counting each request at its gateway would end that, and was not built.
