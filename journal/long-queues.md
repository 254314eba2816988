# Hosts with long queues

## The problem

A host of Fennel's holds about four requests, so it could afford to solve its knapsack after every batch. The queue is the
rate times four tenths of the deadline, though, and a solution takes time with its square.

The simulator charges nothing for processor time, and gave wide hosts under long deadlines a perfect share. What showed the fault
was its own slowness: 3 of 90 scenarios with extreme settings timed out, and in two the profile was nearly all knapsack.

All figures are for two hosts of 16 lanes at speed 2, a deadline of 1 s and 3,200 requests a second, on a busy 32-core AMD EPYC
virtual machine. Real runs took 10 s, with emulated lanes.

| | simulator's seconds of CPU a second | real: refused | share of optimum | a host's µs a request |
| --- | --- | --- | --- | --- |
| solve after every batch (before fa6aa20) | 14 | 86% | below 0 | 613, which is a whole core |
| a long queue's solution stands for a while (fa6aa20) | 0.8 | none | 0.80, 0.72, 0.82 | 408, 401, 424 |
| and admission stops at the lanes that it needs (11ca185): **chosen** | 0.35 | none | 1.01, 1.00 | 200, 240 |

The last two runs of the last two rows alternated.

## Options

- **A segment tree over the rooms** (not built). It would make a solution n log n, but the sort alone was 18% of the time, or
  over a core a host.
- **Solve only the earliest jobs** (not built). A step could then be cut for a worse one beyond the horizon, against the second promise.
- **Solve less often** (chosen). One batch changes little in a queue of hundreds. A solution stands for 25 µs a job, and for a
  fiftieth of the deadline at most. A job that has finished its baseline waits for the next solution, or it would leave without
  having been offered any depth. The simulated share did not move.

Solving less often from 100 jobs left a deadline of 180 ms just under the threshold, at 0.70 s a second. From 64 it takes 0.23.
Seven standard and further scenarios at 0.4 of their size, `overload` among them, still simulate exactly as before.

## Wrong guess

We took the knapsack for the whole problem, since it was four fifths of the profile. With it gone, half of the rest was the
meter: each admission walked the whole window of every lane, though the first lane had ample room.

## Still weak

In overload every lane's window does matter, and the walk comes back. A host that is offered 3,000 to 6,000 requests a second,
more than it has room for, then needs about a core in the simulator. That was not run on real processes.
