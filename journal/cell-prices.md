# How a cell's prices move

Figures are shares of the optimum from `tariff lab simulate --check`, one seed each, unless they say otherwise.

## The problem

A matcher needs a price for each class that keeps lanes just busy. Too high and budget goes unspent for good. Too low
and hosts queue work that they later cut, while long, valuable requests no longer fit.

## First design: feedback on the backlog (commit 6106280)

The logarithm of each price drifted with the class's mean backlog, up to eight times faster while the error stayed
large. The very first run on real processes gave 0.997 on `steady`. We had expected about 0.98. We think that one
router for each host and deciding late account for it.

It was slow after a jump, because a backlog saturates: it can be no emptier than empty, whether the price is twice or
twenty times too high. When overload ended, regions spent 39% of their budget in the first second and 53% in the next.

## Second design: feedback, and a predicted price (chosen)

The matcher keeps a histogram of what its last 200 sampled requests would buy at each price, and the rate of its last
96 arrivals. That gives the price that would fill the cell. The prediction alone is too noisy to follow (10% on the
rate), so it acts only while the backlog has strayed in the same direction. The histogram's ends also bound the price,
which replaced two anti-windup flags.

| | feedback | with prediction |
| --- | --- | --- |
| `steady` | 0.9976 | 0.9970 |
| `overload`, worst 3 s | 0.10 | 0.58 |
| least spend in a second: `overload` | 0.39 | 0.82 |
| the same: `region_loss` | 0.80 | 0.98 |
| the same: `herding` | 0.85 | 0.97 |
| the same: `uneven` | 0.90 | 0.97 |

It costs 0.06 points when nothing happens. The overload's worst stretch stays poor because it includes the second in
which the queued baselines drain.

## The constants

One at a time from a target of 0.33 deadlines, a slope of 0.4 and a cubic term of 4, on `steady`:

| change | usual traffic | half | twice | least spend at half |
| --- | --- | --- | --- | --- |
| none | 0.9972 | 0.9957 | 0.9938 | 0.962 |
| target 0.25 | 0.9955 | 0.9919 | 0.9948 | 0.922 |
| target 0.40 | 0.9975 | 0.9967 | 0.9904 | 0.981 |
| slope 0.2 | 0.9974 | 0.9954 | 0.9935 | 0.953 |
| slope 0.7 | 0.9968 | 0.9957 | 0.9936 | 0.973 |
| cubic term 8 | 0.9970 | 0.9955 | 0.9935 | 0.970 |
| drift twice as fast | 0.9973 | 0.9957 | 0.9934 | 0.961 |
| hosts expect their full mean of coming baselines, not 0.6 of it | 0.9974 | 0.9957 | 0.9642 | 0.959 |

The optimum is flat, with two lessons.

- The best target falls as traffic rises, because baselines slow the rest of a backlog. So backlogs are measured against
  a horizon that shrinks with the baselines' share of the lanes. With it, a target of 0.40 gives 0.9965, 0.9959 and
  0.9938. We took 0.42, which keeps each second's spend above 95% with room to spare.
- Caution about future baselines is expensive. The matcher already steers them away from a busy host.

## The first price

With no plan yet, a cell starts at its first request's best worth per cost. Under load that is gone in a moment, so no
scenario shows it. By hand, the Python example answered six requests out of six at the baseline on an idle host: the
price falls by a fifth for each request, and the prediction waits for eight.

| start at | the example's first request | share of optimum in five scenarios (25 s, seed 311) |
| --- | --- | --- |
| the worth per cost of the request's last step | the baseline still, since the policy's costs were guesses and too low | within 0.001 |
| 500 times below today's start | the deepest depth | within 0.001 |

Neither is in the tree. With the second, two simulated tests failed: random fault seed 16 refused 6 requests, and a gain
learned by exploration was 0.354 off, where 0.35 is allowed. Both are probably weaknesses that any change of the
trajectory can expose, but that was not shown. Instead, until it can predict, a cell that has been idle for a deadline
lowers its prices a hundredfold with each request. That changes nothing under load. The very first request is still shallow.

## Jumps that chance explains

In a small or busy cell the backlog strays often, and the prediction's own noise then moved the price. Now the first 20%
of the gap to the prediction is ignored, and the rest is closed twice as fast. Simulated, 26 s:

| gap ignored | 4,000 requests a second on 25 hosts | seven regions of 8 hosts | traffic that swaps every 2 s |
| --- | --- | --- | --- |
| none | 0.9885 | 0.9895 | 0.951 |
| 15% | 0.9902 | 0.9908 | 0.952 |
| 30% | 0.9909 | 0.9918 | 0.952 |
| 50% | 0.9918 | 0.9912 | 0.945 |
| 30%, and twice as fast | 0.9905 | 0.9913 | 0.954 |

[Short deadlines](short-deadlines.md) have their own entry.

## A band in place of a gate

With baselines taking 60 to 80% of the lanes, a steady cell lost 1 to 5 points, and switching the jumps off won 0.8 of them back.
At 5,000 requests a second, 96 arrivals are 19 ms. Their 10% of noise comes wholly out of the little that is left for depth, and
the price followed it. So the rate is now counted over half a deadline, and the prediction is a band: the prices at two standard
deviations of that rate, widened by 20%. A price inside the band stays.

The band is for the lanes that would restore the backlog in two deadlines. That replaced the rule that the backlog must agree,
and the exception to that rule after an overload. Means of 29 simulated scenarios, hard ones on purpose:

| jump | share of optimum | worst 3 s |
| --- | --- | --- |
| to the band, only while the backlog agrees | 0.9724 | 0.895 |
| to the band that restores the backlog in one deadline | 0.9718 | 0.897 |
| in two (chosen, as the simplest of equals) | 0.9731 | 0.895 |

Without the gate, a standby that took over read the burst of stranded requests as three times the traffic, tripled its price and
starved its hosts for half a second. It now makes no upward jump in its first deadline.

The price of a class with no allowance followed the jumps but not the drift. Where those pulled against each other it sank
thirtyfold in two seconds. It now keeps its ratio to the cell's level. Dear samples fade over 20 samples, since the band's top
follows a collapse later than its middle would. [Unseen scenarios](unseen-scenarios.md) has the gain, and what else was tried.

## When values collapse

When every value fell thirtyfold in `further/bursts`, regions spent 0.64 of their budgets for a second. A rise shows in the
prediction at once, because a few dear samples fill the cell. A fall shows only once nearly all the dear samples have faded.
Now they fade over 30 samples, not 200, while the backlog is low. Simulated:

| while the backlog is under | share of optimum | worst 3 s | least spend in a second |
| --- | --- | --- | --- |
| never | 0.9885 | 0.918 | 0.64 |
| 0.15 of the horizon | 0.9896 | 0.957 | 0.80 |
| 0.25 | 0.9903 | 0.964 | 0.80 |

We took 0.2. It costs a five-host cell about 0.001, since its backlog is often that low by chance.

## A class that no price could help

A fleet budget of 0.3 once scored 0.2, with every budget spent. We suspected the gain learner, but its ratios were right. The
planner had cut one class to almost nothing, so its hosts' debts made a full backlog that lasted seconds. That class's
price rose 300-fold. The cell's level is weighted by price, so the class then stood for the whole cell, and the common move
drove the other prices towards 0. A class's price now rises only while the class still gets work.

## Classes wound apart in overload

After `overload` ended, one region sometimes ran short of its budget for over a second: its fastest hosts took nearly every
request and cut it to the baseline. While baselines fill a cell, no price can even out the classes' backlogs, so the drift
had pushed the classes' prices apart for as long as the overload lasted. Simulated, seeds 1 to 4 and 6:

| while the cell is swamped | share of optimum | worst 3 s |
| --- | --- | --- |
| each class drifts alone | 0.955 to 0.974 | 0.22 to 0.58 |
| all drift alike, once baselines are predicted to take 85% of the lanes | 0.952 to 0.974 | 0.24 to 0.59 |
| prices follow baseline speeds, once baselines wait a fifth of the deadline (chosen) | 0.971 to 0.973 | 0.55 to 0.58 |

What remains is half a second in which the queues drain and the price falls.

## Requests that are all alike

On a real ranker every request has the same steps, so demand is flat between two prices twelve times apart. Where a depth just fitted, the price ran
from one edge to the other. It bought steps that gained almost nothing, then cut good ones, and lost to that depth pinned. The cause was the band's aim to
restore the backlog: a backlog a little off its target, plus the noise in the rate, moved the band past an edge. Shares of the best mix, simulated for 30 s:

| requests a second | 1,220 | 1,225 | 1,230 |
| --- | --- | --- | --- |
| the pinned depth | 0.999 | 1.000 | 1.003 |
| before | 0.996 | 0.993 | 0.994 |
| a band of three standard deviations, and a drift half as fast | 0.999 | 0.997 | 0.999 |
| a band of 2.5 that ignores the backlog | 0.999 | 0.998 | 0.998 |
| and a drift half as fast | 1.000 | 0.999 | 1.000 |
| but three times that while lanes idle (chosen) | 1.000 | 0.999 | 0.999 |

The slower drift alone left 9% of a budget unspent in the second after an overload, where a test allows 7. A pin that is a little too deep keeps a small lead, since it
uses the whole deadline as its queue. Jumping to the middle of the band whenever lanes idle lost 0.003 here, and added 7 ms to the p99 of `steady`.

**On real threads the pin still wins at that one load.** Six runs at 1,220 a second gave 0.983 to 0.996, where the pin gave 0.999; before, three gave 0.970 to 0.990.
One to four requests in a hundred are still cut a step short, even in a run that bought no cheap step. The simulator does not show it. The steadier price also lags a burst
for longer: on real processes the median of `further/bursts` went from 27.6 ms to 29.2, on different seeds.
