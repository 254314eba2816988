# Admitting by value from a window

## The problem

More load gave fewer answers. [Pressure](pressure.md) shed in proportion to the delay, so refusing half took a delay of 35 ms out of 50, and much of what gateways sent on expired.
The share was applied by the caller and again by the gateway. One idle region out of reach turned callers' shedding off. And a stall counted as a shortage.

## What was built

| part | rule | replaces |
| --- | --- | --- |
| `Network::CoreWait` | Of each wait, only the part in which its reader was running or runnable counts as a lack of processor time. | transit as the measure |
| `Pressure` | A PI controller on that wait sets the share without depth. | 16 constants, and the wary state |
| `SendWindow` | Unanswered requests over the rate of replies give the next request's wait, without lag. | refusals by pressure |
| `ShedShare` | Each caller's share is steered until the gateway refuses a twentieth of what it sends. The gateway does the same for plain callers. | one share for all, applied twice |

The library's `Backlog` stays. It acts on a gateway's own socket before any news can come back. We did not measure without it.

## How it was measured

Real figures are from the fleet of `bench/small_fleet.py` on two cores. The machine was virtual and busy: the same build answered from 45,000 to 90,000 a second within minutes.
So they can compare value, which hardly moved with that, and cannot compare goodput within a fifth. Simulated figures are one seed of a squeeze on one machine, and one collapse more or less moves them by 2 to 3 points.

| real, thousands a second | 0.5.0: answered | value | now: answered | value |
| --- | --- | --- | --- | --- |
| 80 to 90 offered | 51 | 0.84 | 47, 49 | 0.95, 0.96 |
| 160 to 200 | 31 | 0.65 | 69, 79 | 0.96, 0.97 |
| 300 | | | 46, 73 | 0.96, 0.96 |
| unary, 120 | 22 | 0.52 | 26, 40 | 0.85, 0.83 |

`one_machine` on 32 virtual cores, for 6 s from a cold start, in turn. The hypervisor stole about 10, 10 and 2% from 0.5.0's three runs, and 3, 4 and under 1% from the others.

| offered | 0.5.0: thousands answered | late | now | late |
| --- | --- | --- | --- | --- |
| 252,000 | 240, 203, 219 | 0, 0, 0 | **116, 114**, 249 | 77, 0, 0 |
| 504,000 | 15, 10, 54 | 5,576, 8,049, 0 | 240, 125, 299 | 67, 0, 0 |
| 1,008,000 | 3, 5, 9 | 41,630, 13,164, 3,008 | 98, 49, 164 | 19, 82, 0 |

Three runs of each benchmark, on the same busy machine:

| | first | second | third |
| --- | --- | --- | --- |
| `overload-curve`: clean limit | 31,600 | 27,100 | 27,100 |
| goodput at 2, 4 and 10 times that, of the best | 0.92, 0.94, 0.74 | 0.97, 1.00, 0.87 | 0.96, 0.86, 1.00 |
| value | 0.957, 0.947, 0.945 | 0.981, 0.954, 0.952 | 0.977, 0.954, 0.952 |
| `noisy-neighbours`: requests a second | 12,900 | 12,900 | 17,200 |
| refused at 5, 10 and 20% stalled | 0, 0.045, 0.55% | 0.012, 0.056, 0.59% | 0.001, 0.22, 1.9% |
| share at 10% | 0.984 | 0.978 | 0.949 |

Only the first `noisy-neighbours` passed. One run with 256 small callers passed too. One through unary calls had 0.99, 1.00 and 0.77 of its best, and 179 late.
With a region out of reach, value was 0.94 to 0.96 in one run. Simulated, the share of seven calm or lightly stalled scenarios fell by 0.001 at most. That of `fast_cards_20ms`, which is short of cores, fell from 0.589 to 0.586.

## What each step gained

| step | before | after |
| --- | --- | --- |
| The window's wait cuts depth, and binds at once, while cores are short. Replies told of a collapse 0.3 s later. Simulated, 60 hosts on 0.65 cores. | 6.5% refused | 2.2% |
| Depth returns slowly at first. The same, on four seeds. | 1.9 to 6.7% | 1.9 to 5.3%; 0.5.0 has 5.2 to 10.7% |
| The gateway keeps back plain callers' share. Unary, at 120,000. | value 0.60 | 0.83 |
| The limit may fall to 0.15 of the deadline, and rank adds 0.3 where it added 0.35. | value 0.94 to 0.95 | 0.95 to 0.97; simulated squeezes refuse 1 to 4 points more |
| Only the core wait cuts depth. At 16,000 a second with 20% stalled. | share 0.84, 0.5% refused | 0.86 and 0.90; 1.6 and 0.8% |

## What failed

- **A window that stayed bound for a second after any refusal.** With 14 processes on two cores, the wait swings from 3 to 35 ms at any high load. One burst then refused a request, which took all depth and kept the window bound.
  At 30,000 a second the share was 0.50, against 0.85.
- **A higher limit for more batching.** At 0.45 to 0.7 of the deadline, 19% of what was sent expired, and no more were answered.
- **A limit that followed the misses five times as fast.** It swung with the callers' shares, about three times a second.
- **A target of 12 ms at a deadline of 180.** It collapsed less often, but a machine that is always that slow would never give depth.
- **A price in place of a share** was not built. It would be exact for any number of callers. But equal values need a share anyway, and the public API has one.

## What is left

- **Two runs at the clean limit answered half of what 0.5.0 did.** We think that stolen time made the window refuse more than a twentieth at any load, so that callers kept back ever more. We could not reproduce that.
  With a real-time thread on each core for 15, 30 and 20% of the time, 2.4, 9.8 and 13% were refused, against 4.5, 15 and 20% in 0.5.0. A limit that ignored misses while the mean delay was short made it worse: 5.4, 16 and 15%.
- **Callers on the fleet's cores take their part of them.** Each request that the lab makes and the library keeps back costs about 5 µs, so goodput there must fall with the load.
- **Refusing a unary call costs about 10 µs,** so goodput falls once a flood's refusals fill the gateways' cores.
- **Near the limit of baselines, depth goes sooner than it did.** A simulated fleet of fast hosts on 0.7 cores had a share of 0.01 to 0.09, against 0.41, with as many refused.

## Patient work

A batch job with 9,000 open requests filled both hosts' 4,096 places with baselines, and 847 of an urgent caller's 2,000 requests were refused. Now the baseline that is due last gives way, and none is.
Routers keep an eighth of their places for requests that are due within a second. The window holds the queue to the shortest recent deadline, and counts what waits for lanes as in service.

## A gateway's last copy

`SlowMachine.WithHostsMatchersAndAGateway*` began to lose two answers on its seed, and on none of nine others. A machine that keeps stalling had used up a gateway's resends, and requests that their matcher had warned of got no copy.
Those may now use the budget's last quarter at their last useful moment, as hedges do. Allowing that in crowded cells too cost an overloaded fleet a quarter of its work.

## A second fault after a squeeze

`ResendBudget.IsBackForAFault*` pauses a region's hosts 1.8 s after a squeeze. It began to lose answers on three times as many seeds, though the budget was back by then.
In the failing runs that we traced, callers still favoured one of two gateways. The other's lag is a mean over samples, and without requests it gets few.
So one gateway had to resend most of the region's requests, and stopped at three quarters of its burst. We did not find out why the window makes that more common.

| simulated | seeds of the first 48 that lose answers | of 96 | most lost |
| --- | --- | --- | --- |
| 0.5.0 | 2 | 6 | 68 |
| with the window | 11 | 19 | 39 |
| Lag falls by time alone, once the last five steps are far below it. Or once their median is. | 5, or 6 | | 16, or 9 |
| **A copy whose cell's hosts have stopped may use the last quarter, unless messages wait.** | 2 | 7 | 13 |
| The same, with half a burst more. | 2 | | 3 |

Two wrong guesses changed nothing on 24 seeds: that a strained gateway readmits its ejected matchers, and that it is denied the last copy above.
Callers are still slow to return to a gateway that has lagged.

## On 32 quiet cores

`one_machine` for 12 s, 0.5.0 and commit 08414a71 in turn, three times each. Nothing was late. That commit also had [majorities](withheld-majorities.md).

| offered | 0.5.0: share | refused | stolen % | now: share | refused | stolen % |
| --- | --- | --- | --- | --- | --- | --- |
| 126,000 | 0.999 each | 0 | 0.4, 0, 0 | 0.999 each | 0 | under 0.1 |
| 189,000 | 1.000 each | 0 | under 0.1 | 0.999, 0.999, **0.875** | 0, 0, 15,134 | 0.2, 0.7, 2.8 |
| 252,000 | 0.999, 0.999, 0.997 | 3, 767, 0 | 0, 0.3, 0.4 | **0.785**, 0.999, **0.726** | 12,556; 0; 72,179 | 1.3, 0, 1.0 |
| 504,000, on the hosts of 252,000 | -2.8, -2.7, -2.5 | 85, 85, 79% | 1.5, 1.8, 0.3 | -0.5, -0.3, -0.5 | 44, 27, 44% | 0.3, 0, 1.7 |

Overload no longer collapses: 283,000 to 367,000 are answered a second, against 78,000 to 107,000. But the rate that is clean in all three runs is 126,000, against 189,000.
Each unclean run had more stolen time than any of 0.5.0's at its rate, so these runs cannot tell a regression from noise. It is the second set to point that way.

## A cell that is slow to find stopped hosts

`ResendBudget.IsBackForAFault*` lost one request. Messages were waiting, so the first matcher took 54 ms to warn, and did not yet call its host silent. The gateway tried the standby, with the same hosts, and then had no time for another region.
A gateway that lags now leaves the region if a second such wait would rule that out. Of 192 seeds, 9 lost requests before and 8 after, so **the one that it mends is the test's own.** 0.5.0 loses some on 2 of 48.

## Its tests

Four assertions about the deleted rule of pressure fail on the window, and are gone or changed. None is a stated promise.

| old assertion | measured now |
| --- | --- |
| Two gateways under a fixed delay of 70 ms shed alike within 3 s. | 0.93 and 0.44. They agree where the delay answers to the load, which is now tested. |
| Depth is back 1.5 s after a collapse. | 1.554 s |
| Refusals stay above 0.3 between the peaks of a swinging delay. | 0.11, with no successor |
| A caller with two surfaces is told one share of 0.5. | It is told a share for each. |

The first is a weakness: under a delay that shedding cannot cure, a gateway answered 4.7% though 70 ms fits the deadline.
