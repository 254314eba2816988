# Overload and stalls on fixed frames

The overload scripts had not run since the request path was rebuilt. **Both still fail.** Tracing them, and 300 random seeds, led to five mends, none of which makes either pass.
Real figures are from a virtual AMD EPYC of 32 cores that ran nothing else. Several fleets ran side by side, each on cores of its own, with gateways and matchers apart.

## The scripts, before the mends

These are three runs at b2cc2684. The hypervisor stole under 0.01% of the first two, and 1.6% of the third.

    taskset -c 0-7 bench/overload-curve --fleet-cores 1 --seconds 3
    taskset -c 8-14 bench/noisy-neighbours --fleet-cores 2 --seconds 10

| | first | second | third | asked |
| --- | --- | --- | --- | --- |
| `overload-curve`: clean limit | 14,300 | 22,500 | 15,800 | |
| most answered a second | 50,800 | 51,000 | 48,000 | |
| goodput at 2, 4 and 10 times the limit | 0.96, 1.00, 0.79 | 0.94, 0.93, 0.85 | 0.99, 1.00, 0.93 | 0.95 |
| value | 0.971, 0.963, 0.935 | 0.968, 0.953, 0.962 | 0.990, 0.943, 0.934 | 0.95 |
| with 256 small callers: goodput | 1.00, 0.90, 1.00 | 0.98, 1.00, 0.89 | 0.99, 0.89, 1.00 | 0.95 |
| value | 1.00, 0.965, 0.929 | 0.990, 0.933, 0.925 | 0.990, 0.952, 0.927 | 0.95 |
| `noisy-neighbours`: requests a second | 34,800 | 42,700 | 38,500 | |
| refused at 0, 5, 10 and 20% stalled | 0, 0.04, 0.3, 3.4% | 0.6, 0.18, 0.6, 3.2% | 0, 0.43, 0.7, 4.3% | 0.01, 0.01, 0.1, 1% |
| share at 10% | 0.918 | 0.828 | 0.877 | 0.95 |

No answer was late, but for a few dozen that their callers' stalls explain. Depth still saws: 1 to 9% are refused at under two thirds of the baselines that fit.

## After the mends, against 0.5.0

Both versions ran at once, at fixed rates: `--limit 20000` on one core, and `--limit 54000` on two. Under 0.03% was stolen, but **this machine was about a third slower than the first,** so the two sets cannot be compared.

| | 0.5.0 | now |
| --- | --- | --- |
| thousands answered of 40,000 a second | 15, 9, 12 | 36, 35, 34 |
| of 200,000 | 3, 4, 4 | 34, 34; the third ran out of time |
| their value | 0.23 to 0.26 | 0.952, 0.958 |
| goodput at 2, 4 and 10 times, of the best | 0.18 to 0.87 | 0.91, 0.90, 0.77; and 0.98, 1.00, 0.99 |
| refused of 37,800 a second, with no stalls | 10, 15, 16% | 0, 0.5, 1.2% |
| at 10% stalled | 23, 25, 21% | 0.6, 1.1, 1.4% |
| share then | below 0 | 0.89, 0.71, 0.63 |

The second curve failed only by its value of 0.945 at 4 times.

| one run each of the present build | goodput at 2, 4 and 10 times | value | late |
| --- | --- | --- | --- |
| `--far-region` | 0.97, 0.98, 1.00 | 0.964, 0.920, 0.904 | 0 |
| `--shared-cores`, on two | 0.98, 0.98, 1.00 | 0.978, 0.912, 0.940 | 0 |
| `--callers unary`, with a limit of 10,000 | 1.00, 1.00, **0.19** | 0.99, 0.90, 0.70 | **106**, by a caller that does not measure its own stalls |

## One core against HAProxy's

    PYTHONPATH=tests/e2e taskset -c 20-31 bench/forwarding/ceiling.py --repeats 2 --seconds 1 haproxy router gateway gateway:unary

| thousands a second, in the same three runs | ceiling | times HAProxy's | goal | 0.5.0 had |
| --- | --- | --- | --- | --- |
| HAProxy, unary | 14.2, 14.7, 15.2 | | | |
| a gateway, through the library | 312, 271, 240 | 22, 19, 16 | 25 | 12 |
| a gateway, unary | 62, 96; the third search ran out of time | 4.4, 6.5 | 7 | 5 |
| a router, which is a gateway and a matcher, through the library | 150, 168, 193 | 11, 11, 13 | | |

On the slower machine, one search found 51,000 unary calls a second for a gateway and 30,000 for a router. HAProxy did not run there.

## Payloads against 0.5.0

These are three runs of `ceiling.py gateway:MODE:BYTES --rates RATE` on the slower machine, with the versions side by side and changing places. *All* is the caller, gateway, matchers and hosts.

| µs a request | a second | gateway: 0.5.0 | now | all: 0.5.0 | now |
| --- | --- | --- | --- | --- | --- |
| library, no payload | 30,000 | 9.4–11.2 | 9.1–10.9 | 58–61 | 46–52 |
| 2 KB | 30,000 | 13.5–19.1 | 12.5–14.6 | 73–82 | 59–65 |
| 100 KB | 2,000 | 226–256 | 211–257 | 745–842 | **807–847** |
| unary, no payload | 30,000 | 17.4–24.8 | 18.1–21.3 | 97–109 | 90–92 |
| 2 KB | 30,000 | 19.6–30.2 | 23.1–25.1 | 111–127 | 109–111 |
| 100 KB | 2,000 | 240–288 | 252–279 | 804–976 | 854–882 |

Through the library, 100 KB may be slower: the median is 9% higher, though the ranges overlap. One search each found ceilings of 2,880 and 2,980 a second there, and 63,000 and 82,000 with 2 KB.
At 500 a second, the two versions' ranges overlap in all six cases.

## What was mended

Figures in this section are simulated.

**A shortage set off a storm of handshakes.** A gateway took each matcher that had timed out for one that had lost its hosts, and dialled its next four heirs. In a shortage all time out, so gateways dialled most of the fleet:
about 280 handshakes in two seconds, of 1.2 ms at each end, on machines that had 0.08 cores each. A matcher now keeps its hosts while it still speaks, or while processor time is short.

**A stall on busy cores made the window bind.** It bound at once if its wait was hopeless while cores were short. Any stall's backlog looks like that, and binding takes all depth and denies copies for two deadlines.
The rule was meant to hasten shedding in a sudden shortage. Without it those are served as well or better, so it is deleted.

| % served in the first second of a squeeze, and in the next three; two seeds | `many_cells`, 0.072 cores | `two_wide_regions`, 0.081 | `four_regions`, 0.07 |
| --- | --- | --- | --- |
| before | 3, 32; 6, 33 | 20, 65; 4, 59 | 8, 60; 10, 44 |
| no search for the heirs of a matcher that speaks | 10, 47; 1, 34 | 25, 60; 22, 56 | 8, 54; 11, 49 |
| nor while cores are short | 21, 54; 27, 72 | 66, 99; 33, 83 | 19, 69; 16, 51 |
| and callers' shares return sooner | 21, 46; 27, 71 | 60, 98; 55, 75 | 8, 67; 20, 58 |
| **and no binding at once** | 42, 98; 54, 88 | 76, 92; 50, 100 | 11, 60; 14, 64 |

With each process stalled for a tenth of the time, and 10,000 requests a second on one core, that last step took the share from 0.70, 0.55 and 0.56 to 0.76, 0.77 and 0.81.

**Goodput sank with each swing of capacity.** A caller's share fell quickly, but rose quickly only after a whole deadline without a refusal, and the next swing came first. That wait is now half a deadline.
In the harshest case of the unit harness, ten swings answered from 1,248 down to 691 of the 2,400 that fit. They now stay between 1,298 and 1,649. The rest goes to a queue that the window, whose rate lags, lets in as capacity falls.

**A stalled region hurt its quiet neighbour.** The plan sends requests wherever lanes are cheap, and a matcher that has timed out gets its full share again once it has caught up.
A gateway now keeps first attempts from another region whose cells have timed out twice in 3 s, as long as its own region is sound and has room.

| one of two regions, 4 ms apart, is stalled for 55% of the time | the quiet one refuses | both refuse | share |
| --- | --- | --- | --- |
| before | 3.3% | 4.3% | 0.800 |
| stay away only while the budget for resends is low | 0.2% | 0.7% | 0.898 |
| stay away after any timeout, which would also follow every lone stall | 0 | 0.3% | 0.918 |
| **stay away after two** | 0 | 0.3% | 0.918 |

**Stopping a gateway right after the other had restarted refused a few requests.** Callers dial every 250 ms, so they had not found the new one, and the old one had said that it did not serve.
It goes on taking requests for half a second, and now says so with `opening`, which callers already know as a last resort. Six such restarts refused 10, and now none.
On real processes and a busy machine, three runs of sixteen restarts of separate gateways refused 23, 0 and 27 before, and none after.

In calm runs of 20 s, `steady`, `uneven`, `region_loss`, `bidder`, `many_sites` and `fast_cards_20ms` have the same share to four places, and `further/short_deadline` 0.932 for 0.931.

## What gained nothing

We ran thirteen variants on real processes, six or seven times each and in turn. The machine's own speed moved by a third with nothing stolen: the unchanged build answered 28,000 to 48,000 of 200,000 a second.
Only leaving out the binding at once stood out. It refused less in five of six pairs at 10% stalled, and had the better share in five.

| variant | result |
| --- | --- |
| A request that one gateway's share keeps back goes to no other that sheds. | 37,000 to 43,000 answered; value 0.934 to 0.958, against 0.939 to 0.966 |
| An idle caller's share fades, and does not end after a second. | 25,000 to 48,000 |
| No `Backlog` in the library, with the first. | 37,000 to 46,000. It may be needless. |
| A least limit of 0.3 of the deadline, with the first. | Value falls to 0.92. |
| Depth goes four times as steeply, or from 7 ms, with the first. | 0 to 3.7% refused at 24,000 a second, against 0.2 to 4.9%. Simulated, 6 ms costs most of the share. |
| Depth goes from 15 ms. | More are refused under stalls. |

Our best guess had been the first two: a gateway that a caller has stopped using asks for nothing after a second, and then gets all that the others keep back. If that happens, it is not what costs the goodput.

## Random seeds

    tariff lab simulate scenarios/fleets --seeds 2100000..2100299 --no-scoring

**45 fail before the mends, and 44 after,** where the aim is 15. Four now pass, and three newly fail. Refusals under stalls and squeezes fell from 329,000 to 302,000.
None has a late or lost response, a lost change, a fallen version or an overspend. A model sorted the 45 by symptom, and read some of the events of 16.

| group | seeds, less 2100000 | count |
| --- | --- | --- |
| More are refused than stalls or a squeeze excuse. | 021 099 101 115 117 123 149 164 169 199 211 234 237 263 279 | 15 |
| Others with a deadline of 60 ms. | 045 053 061 133 173 205 229 245 261 269 | 10 |
| Hundreds or thousands of refusals that no limit covers. | 056 102 148 174 216 227 255 291 | 8 |
| Fewer of those, or too many just after a fault. | 012 022 023 031 059 080 087 127 171 195 241 275 | 12 |

The storm of handshakes came from the first group, but only 279 of those passes without it. Several leave a machine 0.036 to 0.054 cores, and [idle links alone take about 0.03](pressure.md).
In such a squeeze of `four_regions`, heartbeats and pings were 3,700 to 4,700 messages a second, beside 850 to 2,000 attempts that mostly expired. So the next step is cheaper idle links, and not admission.
