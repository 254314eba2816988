# Short waits on busy threads

At 504,000 requests a second, [routers](routers.md) left a request 5.3 ms on its way in and back, and 8.3 at p99. The aim is 2. Threads slept for much of that, since [turns](turns.md) and a host's writes are spaced to save processor time.

## What was tried

Single runs of `bench/one_machine.py --trip 100` on 32 virtual cores of an AMD EPYC.

| at 504,000 a second, `4x4x12` | in and back: p50; p99 | µs: caller; router; host | routers ran |
| --- | --- | --- | --- |
| a turn is full with 128 messages, as before | 5.3; 8.3 | 5; 11; 11 | 68% |
| with 32 | 4.4; 7.8 | 7; 13; 12 | 80% |
| with 12, pinned | 4.4; 11.6 | 8; 14; 12 | 88% |
| turns and the host's writes both shorten, until a thread runs 85% of the time or waits for a core a fifth as long | 1.9; 6.9 | 7; 14; 15 | 90% |

**Shorter turns alone gained under a millisecond.** We had blamed them for most of the delay. The largest part was the host, which wrote its answers every 2.8 ms.

The last row is too eager where the machine is fuller:

| at 630,000 a second, `6x4x10` | share | refused after the first second | in and back, p99 |
| --- | --- | --- | --- |
| waits for a core up to a fifth of its running time | 0.888 | about 63,000 | 28.9 ms |
| up to 0.08 | 0.999 | 0 | 10.1 ms |

In the second row waits stayed as long as before. Two virtual cores share a real one, so a thread that burns spare time slows its neighbour well before any thread queues.

## The rule

A thread with at least 48,000 messages a second keeps one figure, the share of its usual waits. Each tenth of a second it lowers that by a fifth if it ran for under 75% of the time and waited for a core under 0.06 as long. Otherwise it doubles it.
The share is from 0.1 to 1, and scales both the gap between turns and a host's period of writes. A gateway that may still start threads stops at 48%, so that short waits never start one.

Lighter threads are unchanged, since there a wait saves most of the cost. The simulator's machines do not measure waits for a core, so **simulated runs never shorten their waits.**

| option | why not |
| --- | --- |
| Fixed short waits. | They cost 2 to 3 µs in each role, and so the clean rate. |
| A host's period by its rate of answers. | It would be shortest just when the machine is fullest. |
| Spinning. | The prototype gained nothing on its own cores, and collapsed on shared ones. |
