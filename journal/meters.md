# Meters: an exact window and a token bucket

## The problem

A host must stay within 5% of its allowance in every sliding second, average at most 1% over it, leave room for
baselines at all times, and still spend nearly all of it.

## Options

- **An exact window alone** (reasoned, not built). A window that is full repeats its own history. After an idle spell a
  host at 0.5 runs for 500 ms and is then barred for 500 ms, in every second from then on, with 25 ms for baselines.
- **A token bucket alone** (likewise). It bounds a window only by its depth plus its debt, so the two must share 5% of
  the allowance: 5 ms at an allowance of 0.1, which is one baseline.
- **Both** (chosen). The window is the guarantee and the bucket is the pace. Optional work may reach 1.02 of the
  allowance in a window (now [1.032](unseen-scenarios.md)), because a cap at 1.00 turns every idle moment into a loss that is never made up. The bucket
  holds the mean: the worst ten seconds of the public scenarios are 1.003 of the budget.

Each lane has a meter of its own. One meter for several lanes would have to account for runs that overlap in the
future; separate ones are exact and add up.

## What went wrong

- **Lowering by rescaling history.** The first idea was to scale recorded spend down when the allowance fell. A cut from
  0.9 to 0.1 and straight back would then have forgotten most of a second. So each run kept the allowance that it ran
  under, and was weighed by that (commit 34442b5). That was safe, but stricter than the promise: the checker caught a
  host that handed back a 4 ms baseline just after a cut, with 15 ms still open to it. A cut then opened a second, empty
  account, until [allowances became rates](allowances.md#allowances-as-rates). A property test changes allowances at random.
- **Small allowances kept baselines.** At 0.1 a host accepted a baseline that its window could only just serve, and held
  it to the deadline while other hosts had room: 2 to 4 refusals in each `version_skew` run. A host now hands such a
  baseline back when the matcher knows of room, and the bucket no longer forgives a debt of one baseline.
- **The slack became income.** In a region where baselines took nearly all of the budget, hosts ran at the hard limit
  with no queue to show for it, and ten seconds averaged 1.011. Hosts now report their overdraft, and the matcher counts
  it as backlog. The same run averages 1.003.
- **Forgiven debt became depth.** The bucket's debt is capped, so that depth soon returns after an overload. Under a deadline of
  0.8 to 2 s, slowed hosts ran baselines for long enough to pass the cap again and again, and ten seconds averaged up to 1.026.
  Three times the cap everywhere mended most of that, but took `overload`'s worst 3 s from 0.64 to 0.59. So the cap grows with
  the deadline, from 200 ms to 1 s, and shorter deadlines are as they were. Ten such runs now average at most 1.007. Under a
  deadline of 1 s, the longer repayment cost a 22 s run with an overload 1 to 2 points of its share.
- **Baselines were begun and not finished.** In overload a host's queue reaches to the deadline, and 2% of the lane time
  went to baselines that missed it by a millisecond. Admission now counts the baseline that is on a lane and keeps up to
  4 ms for the ones ahead to run over, and a baseline that does run over has the queue checked again. That left 0.2%.
- **Two refusals under the limit.** After a stall, a host read its input before it saw that a batch had ended, and
  counted the whole stall as spend. And with a deadline longer than the window, it forgot that new spend leaves the
  window too. The checker was right both times.
- **Pacing starves long work on a small allowance.** With every host at 0.4, a 60 ms job takes 150 ms at the bucket's
  pace, though the window would allow it at once. A deeper bucket helps until the window's 1.02 binds instead:

  | extra depth, ms of allowance times (1 - allowance) | share of optimum | least spend in a second |
  | --- | --- | --- |
  | 0 | 0.962 | 0.970 |
  | 50 | 0.972 | 0.975 |
  | 100 | 0.975 | 0.949 |
  | 200 | 0.974 | 0.946 |

  We took 55, and later [raised the 1.02](unseen-scenarios.md) to 1.032. About 2.5 points stay lost there. Concentrating the allowance on fewer hosts wins little of
  that ([allowances](allowances.md#closing-a-class)), so it is not built.

## Tiny allowances

The limit of 1.046 leaves 0.004 of the allowance for an item that overruns. At an allowance of 0.025 that is 100 µs, and hosts
reached 1.052. So the margin is topped up to 300 µs. Unlike a lower limit, that
touches only allowances under 0.075 (217eab7).

## After an overload

In `overload`, a region spent 0.89 to 0.93 of its budget in the second after the traffic dropped. The price waited for the
backlog, which stayed high while the queue of baselines drained and the bucket's debt was repaid, so lanes then idled for
150 ms. A price over three times the predicted one now falls at once if baselines take under 0.7 of the lanes. Over six
simulated seeds that second's spend rose to 0.92 to 0.96, and its share from 0.56-0.61 to 0.63-0.69. Twice and 0.9 did no
better. The share stays low because over a third of that second's requests arrive before the queue has gone.
[A band](cell-prices.md#a-band-in-place-of-a-gate) has since replaced that rule.

## The ten-second mean on a tiny allowance

Two regions whose baselines cost three times their budgets averaged 1.036 over ten seconds, while a far region had room. Most of
that was [routing](silence.md#room-that-is-far-away). But up to 1.02 remained, because a host called itself overdrawn only at a debt of 13 ms. At an
allowance of 0.036 that is 3.6% of ten seconds. The alarm now comes in proportion to the allowance. In 30 simulated runs of such fleets:

| wholly overdrawn at | runs over 1.01 | refusals without cause | least spend of a host in `version_skew` |
| --- | --- | --- | --- |
| 20 ms of lane time | 1 | 198 | 0.968 |
| **70 ms of allowance** | 0 | 25 | 0.959 |
| 40 ms of allowance | 0 | 14 | 0.951 |

The price is budget that such a region leaves unspent: in one fleet its leanest second fell from 0.97 to 0.67, while refusals fell from 61 to 2.

A meter over ten seconds would hold the mean whatever the routing does. It was not built: a host cannot tell whether the fleet is
overloaded, so it would refuse baselines under its hard limit in every overload.

## A clock that runs fast

A clock that is 0.1% fast ends its second a millisecond early, and a full lane may run for all of that millisecond. That is 0.1% of
the lane, not of the allowance. The highest second of any host, in budgets, in one simulated overload each:

| host budget | 0.9 | 0.1 | 0.05 | 0.02 |
| --- | --- | --- | --- | --- |
| spend counted over 1 s | 1.047 | 1.055 | 1.061 | 1.084 |
| over 1.001 s (chosen) | 1.047 | 1.047 | 1.045 | 1.036 |

Goodput moved by at most 0.003. Keeping that millisecond spare in every window was not built: at 0.02 it is 5% of the allowance.

## The idlest host

The target is that every host spends 0.95 of its allowance over any ten seconds. Two kinds of run missed it.

**At a deadline of 60 ms** it was 0.98 to 0.99 on twelve simulated seeds, and 0.94 to 0.95 on four. In the two of those that we opened, one host had stood idle once, for half a second.
Two stalls of 10 ms within two seconds count as a flaky link at that deadline, and the matcher then rests the host for that long. It costs 0.03% of the run's budget.
With a rest of three deadlines, two such seeds went from 0.947 to 0.977, and fourteen others did not change. But over 200 random-fault seeds the share stayed at 0.910, and refusals without cause rose from 28 to 65. The rest stays.

**On separate machines** it was 0.65 to 0.84, as the least of up to 30,000 hosts. The simulator gives 0.993 for 600 hosts through the same events. In each of those runs, some machines lost
30 to 53% of a second to their neighbours. So on real processes we stopped one cell's hosts and owner for about 40% of the time, in spells of 4 to 30 ms. Their idlest
spent 0.71, and all were back at 1.00 within a second of the end. The figure counts lane time that such a machine never had. That is the likely cause and not a proven one,
since we no longer have the large runs' grants.
