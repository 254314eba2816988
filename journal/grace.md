# Two ends for a request: its plan, and its grace

## The problem

After [the window on copies](fast-refusals.md), 5 of 12 real runs of the fast scenarios still refused without cause. We had guessed at hosts and their copies again.

We logged each message and each sleep of every process on one clock, and followed single refused requests. Most were refused at 13.5 of their 20 ms, or at 30 of 45. A typical one:

| ms | what |
| --- | --- |
| 0.3 | the library sends it with 13.0 ms left, because it had itself stalled within the last two seconds |
| 3.5 | a host reads it |
| 13.1 | the host sends the baseline |
| 13.2 to 13.8 | the matcher, the gateway and the library each give up |

A library that has stalled keeps up to a third of the deadline back, so that its next stall makes nothing late. But the same noise that stalls it also delays the answers. So just when
answers were slow, every hop threw them away, with 6 ms to go.

## Options

| | for | against |
| --- | --- | --- |
| Keep less back. | one constant | Nearly every deep request ends near its time, so each stall makes a hundred late. |
| Send the later time, and the difference as `margin_us`. | no new field | Routes, prices and hosts each read that margin in their own way, and it would be added to the links' lateness. Not built. |
| A *grace* beside the time left: built in 57325240, and then taken out of the library | Without a stall it is 0, and nothing changes. Depth is planned as before. | one more field in a request and in work |

Ending early costs a request with an answer only depth. One without an answer loses everything, and there are few of those, so they add little risk of lateness.
Each hop adds the grace to a request's time when the request is sent again, is sent with less than a patience left, or falls due without an answer.
A library that has spent 1.5% of the last two seconds in stalls gives less grace, and at 3% none, since then the next stall is likely.

## Results

Real processes on 12 cores of a shared virtual machine, built with Clang. About five times a second, a script stopped one to three of the callers, routers and hosts for 3 to 7 ms.
Builds took turns. The later one also has handoffs, which these scenarios do not use.

| `fast_cards_20ms`, 480,071 requests | refused | late | share |
| --- | --- | --- | --- |
| before | 924; 222; 334 | 0; 1; 0 | 0.846; 0.883; 0.882 |
| with a grace | 2; 95; 127 | 0; 0; 0 | 0.864; 0.856; 0.858 |

With stops of 5 to 16 ms, 15 times a second, one run of `bidder` refused 2 of 167,683.

The same logs showed `OVERLOADED` after single stalls. Pressure counts delay that stands for three eighths of the deadline, and at 20 ms one stall's backlog lasts that long. Its intervals are now 7.5 ms at least.
That gain was not measured apart.

The worst runs had a third cause. After 200 ms of natural stalls, one caller refused every request for a further second: 25,502 in that run, and 5,611 in another. For a second after a gateway has shed,
the library sends it no request that has lost a quarter of its time, and it counted its own margin as lost. We had first blamed the pressure's slow fall, but hardly any work was marked as without depth.

With all three mended, we could compare only on a machine that had about 5% of its time stolen. The later build has many other changes too. Three more runs of it in that hour refused 1,893 to 32,159, with one late.

| `fast_cards_20ms`, in turn | refused | late | share |
| --- | --- | --- | --- |
| before | 108,129; 90,256 | 0; 44 | 0.28; 0.11 |
| after | 8,242; 10,846 | 6; 126 | 0.70; 0.66 |

## Why the library gives no grace

A request in its grace is late if its caller stalls just then. Three runs on a noisy machine had 2, 28 and 42 late responses that the checker did not excuse. In the two that were traced,
the caller's thread stood still across the deadline of each one that we looked at. On the starved machine, 0 and 44 late answers became 6 and 126.

So we were wrong that such requests add little risk. A late answer breaks the first promise, which ranks above refusals. No shorter grace avoids that, since all of it is time that was kept back against
the next stall. The library again ends every request by its whole margin. The other two fixes stay, and routers still honour `grace_us` from a client that wants that trade.
We have no real runs of those two fixes alone, so the lower refusals above no longer describe the library.

## What is left

At 20 ms a baseline is back after 8 to 10 ms, since it [waits for a fuller call](due-times.md), and the library needs 2. So a stall of 8 ms, or two of 4, on a request's way still refuses it. No timeout can
help, as a patience is 10 ms. Hosts that are stopped for 15% of the time still refused 0.7% in one run.
