# The simulator

The promises must hold through thousands of mixes of faults, and at a size that one machine cannot run. Both need the
real roles on a simulated clock, a run that repeats, and speed: a second of the full fleet in ten.

## How much of TCP

The easy network drops messages during a cut and delivers them again at once after it. That hides the failures that
matter here. A real link loses nothing and closes nothing: it goes silent, stays silent after the cut heals until its
backed-off retransmission fires, and then delivers everything stale in a burst. So the simulator keeps each end's held
packets and Linux's timers. It stops short of sequence numbers and acknowledgements, which would double the events, and
judges each packet by the paths when it is sent.

A test found the one place where that shortcut was wrong. A process killed behind a cut left an end that still waited to
send its close, and that end swallowed the peer's packets. Linux answers them with a reset, which is how a peer learns
quickly of a restart.

The store is a model, since etcd cannot run on a simulated clock. It has what coordinators can observe: majorities,
elections, distances and unknown outcomes. Whether the guard keeps writes safe is tested only on real members.

## Repeating on any number of threads

Deliveries are ordered by time, sender and the sender's own count, and each machine has its own random numbers. Nothing
depends on which thread ran first, so the threads change only the speed. Faults are applied while all machines stand
still, so threads read the paths without locks. Rows wait in a buffer for each machine, and reach files and the checker
in machine order.

## Speed

We guessed that messages would dominate, and planned to pool them. The profile was flat instead: no function above 6%,
and most of the time in the roles themselves. What grows with the fleet is cache misses.

| fleet | processor time a request |
| --- | --- |
| 100 hosts, one thread | about 20 µs |
| 3,000 hosts, one thread | 80 µs; 84 with jemalloc; 68 with huge pages |
| 30,000 hosts, 32 threads | 118 µs |

So one thread would take minutes for a second, and no allocator would save it. We kept glibc's, until the
routers [gained from jemalloc](event-loop.md#small-things).

| parallel design | a second of the full fleet |
| --- | --- |
| Machines dealt round the threads, and a barrier every 100 µs, the least delay (commit 261d100) | 16 threads on a machine at load 40 to 80: had not finished its second second after 200 s. A quarter of its processor time was in the kernel. |
| Cells as racks, windows of 500 µs, threads take racks as they come free | The same threads at load 70 to 100: 98 s, with 4% in the kernel. On 32 threads at load 12 to 18: 9.3 s. |

The loads differ, so only the kernel's share compares well. The first design fails for two reasons. A barrier waits for
every thread, so one that the system has descheduled stops them all, ten thousand times a simulated second. And nearly
every message crossed threads. In the second, a host and its matchers share a thread, and a thread that holds no rack
holds nobody up.

The longer window has a cost in fidelity: in a fleet of over 2,000 lanes, a packet between racks takes half a
millisecond. That is about what a region of several buildings has. The rule depends on the fleet and never on the
threads, so runs still repeat.

Later we timed each rack in each window of the full fleet, and worked out what 32 threads would make of that. Of 7.3 s for a
second, 5.6 were the work itself, 1.3 were waiting for a window's busiest rack, and 0.35 were moving rows to their sinks. The
busiest racks held a region's coordinators, or sixteen callers, so those now stand two to a rack. The work is cache and TLB misses:
huge pages took 18% off it, side by side at 9,000 hosts. jemalloc's own switch would give them to daemons too, so the
command installs a hook instead. Alternating on a quiet machine, a second took 7.6, 8.7 and 8.6 s at 1726b70, and 10.5, 7.2 and 6.8 s
at caf3c3a. In the run of 10.5 s, the machine waited for its processors five times as long as in any other.

We rejected optimistic execution with rollback, because roles would have to be copied. We also rejected simulating one
cell and multiplying, which cannot show 4,000 gateways herding.

## Processor time

At first work cost nothing here, and nothing was batched. Every failover rule was tuned so, and a real fleet that lost a third of
its cores then served a fifth of its requests. The simulator had to show that before the request path could be rebuilt.

| design | outcome |
| --- | --- |
| A delay for each message, or processes that pause at random | What the tests had. A retry costs nobody anything, so load cannot feed itself. |
| A queue for each process, as if it had its own core | Not built. No one process is saturated in the collapse: a matcher starves because it is one of 250 that are runnable. |
| Charge the time that the roles really take | Not built. Runs would not repeat, and nine tenths of the real cost is the kernel's and the caches'. |
| **Turns as in `net/loop`, on shared cores, with a price for each chore** | Chosen. |

A process runs up to 250 µs ahead of the others, so an uncontended turn needs no event of its own, and a write of many messages is one
event. A second of `steady` takes 0.12 s, against 0.13 before. The turn is a coroutine, which reads like the real loop and can lose its core between any two steps.

Before any fitting, a simulated host woke 1.30 times a request, read 0.55 times and wrote 0.85 times. Real ones had been counted at 1.3, 0.5 and 0.85.
We then ran seven real fleets of ca59129 on an 8-core AMD EPYC virtual machine (0.1 to 4.3% stolen), and fitted the prices to their 28 costs by
least squares on the simulator's counts. Reads and writes go together so closely that the fit gave all to reads, so we split their 40 µs by judgement.
A handshake's price is from `openssl speed`: two operations on P-384 take 1.2 ms.

| µs a request, simulated / real | client | gateways | matchers | hosts |
| --- | --- | --- | --- | --- |
| 250 hosts in cells of 25 | 14 / 11 | 32 / 25 | 82 / 89 | 216 / 208 |
| in cells of 100 | 14 / 11 | 21 / 19 | 46 / 54 | 187 / 192 |
| in one cell | 14 / 11 | 16 / 17 | 36 / 40 | 182 / 187 |
| `steady` | 40 / 41 | 88 / 96 | 91 / 104 | 209 / 222 |
| at a tenth of its traffic | 356 / 407 | 543 / 622 | 479 / 549 | 457 / 552 |
| `further/short_deadline` | 99 / 97 | 189 / 206 | 169 / 185 | 333 / 326 |
| `further/lanes` | 43 / 44 | 99 / 98 | 90 / 89 | 323 / 321 |

The collapse needed no fitting to appear. How deep it is depends on what a wake-up costs on a core that is already busy, which the runs above cannot tell.

    tariff lab simulate scenarios/pressure/one_region.toml --machines one --squeeze N,20,30 --no-scoring

| ca59129's request path, served on | cores used before | 4 cores | 3 | 2 | 1 |
| --- | --- | --- | --- | --- | --- |
| real, earlier runs on a slower machine | 3.5 to 5.2 | | 18 to 23% | 10 to 13% | 0.1% |
| real, `lab run --squeeze`, one run each; 4.0, 0.2, 0.0 and 8.0% stolen | 2.4 to 4.0 | 100% | 57% | 50% | 2.4% |
| simulated, first guesses: every wake-up costs the same | 2.85 | | 16% | 4.5% | 0.2% |
| fitted, and nothing on a busy core | 3.1 | 100% | 100% | 14% | 0.8% |
| **fitted, and half**, seeds 1 and 2 | 3.1 | | 54 to 75% | 11 to 14% | 0.6 to 0.8% |

### Checked again

With `--machines one`, one run each, against [the real runs](speed-with-leases.md#against-030). All are within 0.03, so the costs were not refitted. The simulator has no gRPC ranker, which the real `fast_cards` had.

| | `bidder` | `many_sites` | `wide_hosts` | `fast_cards_20ms` | `fast_cards` | `herding` | `accelerators` | `heavy_baselines` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| simulated | 0.967 | 0.992 | 1.000 | 0.910 | 0.995 | 0.996 | 0.950 | 0.905 |
| real, median | 0.975 | 0.974 | 0.998 | 0.906 | 0.973 | 0.995 | 0.949 | 0.903 |

## Separate machines

Between nine idle 2-core virtual machines the median round trip was 1.1 to 2.7 ms. Under `further/short_deadline` the median machine lost 2 to 4% of its time
to the hypervisor, and the worst 14 to 31%. The default takes the medians.

| `further/short_deadline`, ca59129's request path | share of optimum |
| --- | --- |
| real, one machine (1.6% stolen) | 0.966 |
| simulated, `--machines one` | 0.965 |
| real, those nine machines, three runs | 0.877 to 0.899 |
| real, a like fleet on other machines, earlier | 0.92 |
| simulated, with the round trip and stalls, but hosts beside their matcher | 0.947 |
| simulated, and every hop crosses the network (**the default**) | 0.932 |

So the default is still three to five points kinder than a cluster with one starved machine. A `stall` event adds such a machine. On nine machines of 4 cores,
which were not used for fitting, the same code got 0.934 to 0.940. [Further comparisons](stalling-machines.md) agree within a point or so.

## Agreement with real runs, on free processors

The delays, the lateness of alarms and the stalls were set from a rough look at a test machine, and we expected to
calibrate them. It was not needed. On seed 201, with the machine at a load of about 45:

| scenario | simulated share | real share | worst 3 s, simulated | real |
| --- | --- | --- | --- | --- |
| `steady` | 0.997 | 0.996 | 0.995 | 0.993 |
| `uneven` | 0.994 | 0.993 | 0.992 | 0.983 |
| `region_loss` | 0.993 | 0.991 | 0.976 | 0.965 |

The simulator is always a little kinder, and most so in the worst seconds. Its stalls are independent, and a busy
machine's probably are not. On 40 hosts, `naive` gave 0.803 simulated and 0.801 real, and `dcaf` 0.899 and 0.889.
