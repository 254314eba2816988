# Real lanes: what counts as lane time, and what the emulation hides

## The problem

Most of our figures come from emulated lanes, which rank in microseconds and then wait for exactly the modelled time.
A real ranker runs on threads that can be kept waiting, and its cost is known only by measuring. The meter is only as
good as that measurement, so we had to decide what to measure.

All runs below are `tariff lab run scenarios/real_cpu.toml --real-cpu` (8 hosts, with a pause, a slowdown, a budget
cut and a crash) on a 32-core virtual machine that other work kept busy. The two designs ran at the same time, so
that they met the same noise.

## Which clock

| lane time is | seeds | share of optimum | charged but not needed | baselines charged over 1.5 times their cost |
| --- | --- | --- | --- | --- |
| the wall clock's (commit 6fc2463) | 41, 42, 43 | 0.931, 0.930, 0.942 | 8.1%, 7.9%, 6.0% | 618, 417, 358: a broken check |
| processor time, unless the thread blocked | 41, 42, 43 | 0.953, 0.949, 0.950 | 2.0%, 1.7%, 1.9% | 0 |
| emulated, for comparison | 41, 42, 43 | 0.970, 0.962, 0.968 | 1.0% | 0 |

Our first guess was the wall clock, because deadlines are in wall time and a ranker may wait for an accelerator. It
was wrong: each wait for a processor was charged to the budget although nothing was computed. Processor time alone
would charge nothing for a ranker that waits for an accelerator, and the budget would not bind at all. So a batch is
charged processor time if its thread made no voluntary context switch, and wall time otherwise. That costs four system
calls a batch.

A paused process shows as a voluntary switch, and would be charged the whole pause. A SIGCONT handler would race with
the lane and miss frozen containers. Instead the loop keeps a 10 ms timer while a lane is busy, and time by which it
misses that timer is taken off, though never below the processor time. We thought the 10 or 20 ms that this leaves
in doubt would fit in the 5% of slack. At a budget of 0.3 the slack is 15 ms, and on two cores a paused batch was
charged 27 ms, which took its host to 1.066. So a batch that met a stall is now charged its limit at most, which the
meter had already allowed.

One small run broke `optional_work_called_baseline` all the same; with 700 answers, four dear baselines are enough. Six
more runs of `tests/e2e/test_real_cpu.py`'s scenario, at a load of about 80, had none in 4,181 answers. The suspect, not
confirmed, is a thread that blocks by accident, on a page fault, and is then charged its wait for a processor too.

## With too few processors

Eight lanes and the rest of the fleet, held to six shared cores, seeds 44 and 45:

| lane time is | share of optimum | least regional spend | refused |
| --- | --- | --- | --- |
| the wall clock's | 0.83, -0.38 | 0.90, 0.35 | 0, 3,902 |
| processor time | 0.82, 0.82 | 0.68, 0.60 | 0, 0 |

The two designs had different cores, and the collapse (which also had two late answers) may owe as much to what else
ran there. Both runs by processor time failed the check on how many requests the load generator's own stalls may excuse.
No host passed 1.03 of its budget in any of them. What remains weak: a starved host that counts processor time thinks
itself faster than it is, plans too much and cuts it at the deadline (5% wasted). It could learn its pace from the wall
clock while the meter counts processor time; that is not built.

## What the emulation hides

About 1.5 to 2 points of the optimum on this machine. We did not separate the causes, which are these:

- An emulated lane stops at the very next item. A thread stops after its chunk, up to 0.5 ms later.
- Each batch crosses threads twice, and the lane idles meanwhile.
- Emulated items of one stage all take the same time, so one item tells the cost of the rest.
- Waits for a processor make plans too hopeful. Waste doubles.

Neither mode has a cost for each call, as a batched model has, or lanes that slow each other through caches.

## Rankers in other processes

A protocol with a session for each request would mirror the C++ interface, but `Open` and `Conclude` run on the host's
thread and cannot wait for a reply, and sessions leak when a host dies. So `Score` is stateless and the host picks from
the scores; the Python side is two methods. The price is that the request travels with each call.

The first version had no way to reject a request, since only `Begin` could, and a remote ranker has none. An unreadable
request would have counted as a ranker's failure on each host that it was retried on, and benched them all. Now
`INVALID_ARGUMENT` from a lane goes back to the caller.

A hung thread cannot be ended. It shares ownership of the ranker and its batch, and is left behind at exit.

## A request that hangs its scorer

A stage's shares went to all idle lanes at once, so one request that hung a gRPC ranker stopped a whole host for 0.5 s, and
then each host that it was tried on. Simulated shares of optimum on `lanes`, means of two seeds, with each rule applied to every lane:

| until a scorer's first batch is back | a hang holds | 180 ms | 60 ms | 60 ms, nearly idle |
| --- | --- | --- | --- | --- |
| no rule | all lanes | 0.998 | 0.987 | 0.976 |
| it runs alone, for 3 ms: **chosen for gRPC** | one | 0.998 | 0.979 | 0.959 |
| alone, for 1 ms | one | 0.998 | 0.984 | 0.968 |
| for 0.5 ms, beside half of the lanes | half | | 0.984 | 0.973 |
| for 1 ms, and one lane stays free | all but one | | 0.985 | 0.976 |

Only running alone keeps a host useful. A call of 1 ms would be mostly gRPC's own cost, and a host learns a scorer's cost from
that first call. Each rule costs share at short deadlines and a wake-up for each stage, so lanes in the host's own process are left as they were.
