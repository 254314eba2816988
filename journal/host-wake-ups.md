# What a host costs, and why

## The problem

All of Tariff should cost 180 µs of processor time a request. On real processes a host alone cost about 300, while its
decisions take a few. `perf` showed no hot spot: the top user symbols were `ppoll`, `clock_gettime` and
`__errno_location`, each the first touch of a page of code. A host wakes about four times a request, and with hundreds of
hosts on one virtual machine every wake-up starts with cold caches, TLB and branch predictors. A gateway, which runs much
the same network code but stays warm, costs 30 to 45 µs.

## First attempts

150 hosts and 7,500 requests a second on each of eight 8-core virtual machines, 8 s a run. The machines' speed wandered by
half between runs, so the last column divides by the matchers' cost in the same run. Each row is the median of four
machines, or of eight runs for the fourth.

| hosts | µs a request | over the matchers' |
| --- | --- | --- |
| as built | 343 | 3.45 |
| without address randomisation | 260 | 2.76 |
| OpenSSL, protobuf, Abseil and libstdc++ linked statically | 277 | 2.50 |
| both | 245 | 2.55 |
| both, and the program on a tmpfs with huge pages | 245 | 2.56 |
| the same, and the heap in huge pages | 265 | 2.53 |
| both, but reading each request at once | 292 | 2.49 |

- **Reading late** (kept). A request that arrives within a quarter of a patience of a lane coming free waits unread, which
  saves one wake-up to read it and one to interrupt the lane. We expected a third. Three runs side by side on one machine,
  100 hosts each, gave 315 µs without it, 301 with 7.5 ms and 296 with 12 ms, at the same share of optimum (0.996) and no
  worse a p99. The table agrees in µs and cannot tell in the ratio.
- **No address randomisation** (kept, in the lab's runs on several machines only). Processes with the same layout seem to
  share branch predictions. A real host has its machine to itself, so the product keeps randomisation.
- **Static linking** (rejected). It adds little to the row above, and OpenSSL's security updates would need a new release.
- **Huge pages** (rejected). No gain.
- **Skipping the baseline's reply when the final one is near** (not built). Optional work waits behind a backlog of about
  70 ms, so the final reply is seldom near.
- **A lane that runs a queue of batches without waking the host** (put off). We thought that it could work only for
  emulated lanes, and that a baseline would wait up to two batches. Both guesses were wrong.

## Counting

`perf stat` and `strace`, on hosts at 50 requests a second. The ledger is a mapped file and costs no system call.

| for each request | batch by batch | with a plan |
| --- | --- | --- |
| context switches | 4.3 to 4.6 | 2.1 in a fleet of 100 hosts, 2.5 in one of 32 |
| system calls | 9.4 to 10.1 | 5.3 to 5.4 |
| writes | 1.8 to 1.9 | 1.4 |
| reads | 1.0 to 1.1 | 1.0 |

Batch by batch, a host woke at each stage's end, again when the pacer let the next begin, and twice to interrupt a lane.
Only three events need it: a request comes, a baseline is ready, and a final answer is ready. The rest decides nothing that
could not have been decided 10 ms earlier.

With a plan, counters in the host gave 1.9 wake-ups: 0.53 for a request alone, 1.08 for a timer that sends answers (three in
ten of these find a request too), 0.19 for a lane that had stopped, and 0.08 for beats. Beats and pulses together were 0.17
frames. In 0.3 s a host touched 72 pages of its own code, 59 of heap, 57 of OpenSSL's code and 26 of protobuf's.

## A plan for the lane

The host lines up the batches that it would start next, with the pacer's rests between them, and sleeps until an answer has
waited a pulse. Whenever it wakes it takes the plan back, books what ran and solves the knapsack again, so the scheduler still
sees a lane with one batch or none.

- **The meter stays exact.** A batch joins a plan only if the window would allow it and all before it to run to their limits
  without a break. No other timing puts more into any window. If that fails, the plan ends there and the host wakes as before.
- **An interrupt costs no wake-up.** The lane says at which item it will stop, so the baseline and the rest of the interrupted
  stage are planned at once.
- **Threads do the same.** The lane's thread opens the next stage itself. With `--real-cpu` on 8 hosts, one run of each side by
  side gave a share of 0.968 with plans and 0.966 without.
- **A pause is not spend.** An emulated lane scores a planned batch when the host next looks. If that is over 50 ms late, the
  process stood still, and the batches that had not begun never ran.
- **A pulse is counted from a request's arrival**, not from its reading. Else a wait before reading and a wait after the
  baseline would add up to two thirds of a patience.

Hosts with several lanes, and rankers in other processes, still go batch by batch. The former see several times the requests,
and for the latter the host's loop must make each call.

Fleets of 32 hosts on `steady`, all at once on a 32-core machine at a load of 40 to 80, seeds 11 to 13:

| hosts | µs a request | matchers' µs | share of optimum | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| batch by batch (alone until 126b417) | 311, 323, 328 | 218, 223, 226 | 0.991, 0.991, 0.990 | 48, 50, 50 | 150, 151, 145 |
| a plan: **chosen** | 232, 235, 240 | 202, 204, 207 | 0.990, 0.989, 0.991 | 51, 53, 55 | 154, 156, 155 |
| and final answers wait for the next baseline (35b19ed) | 235, 237, 237 | 207, 202, 203 | 0.991, 0.992, 0.990 | 53, 55, 55 | 154, 156, 154 |

Whole fleets of 100 hosts, run alternately, took 352, 328 and 368 µs at 073aadc, and 247, 252 and 253 at f441c3b, which also has
a leaner network layer. Half the wake-ups saved only a quarter of the time: those that went were the cheap ones, which neither read nor wrote.

The third row writes 1.31 times a request instead of 1.39. Two earlier runs had shown a gain of 5%, but beside a build that
differed in more than this. Letting a final answer wait 10, 20 or 40 ms gave 246, 242 and 234 µs, at a p50 of 53, 56 and 56 ms.
We took one pulse.

**What plans cost.** Simulated on two seeds, `steady`, `churn`, `bad_estimates` and the further scenarios move by -0.2 to +0.3
points. At 140 to 180 requests a second a host, where baselines take most of the lane, the loss is 0.2 to 0.3 points. It comes from
deciding less often: not holding answers won none of it back. At a deadline of 60 ms plans first cost 0.5 to 1 point, so a host
now makes none while a deadline is tight, and there they save almost nothing (343 to 356 µs against 349 to 366). A request also
stays without a baseline for up to 10 ms longer, so more are retried when a host fails. One that has already used two fifths of the
deadline is therefore never held.

**Not built: deciding afterwards.** The emulation could replay the scheduler at the times when batches ended, with no change to
the scheduler at all. No real lane could.

## The cold path

What is left is about 115 µs a wake-up, 40% of it in the kernel. Unless noted, each figure is from two runs beside the plain build.

| option | saves |
| --- | --- |
| protobuf, Abseil and libstdc++ linked statically | 3 to 4% |
| and link-time optimisation | 5 to 8% |
| and OpenSSL linked statically | 8 to 9% |
| the first two, and a profile | 16 to 18% |
| a profile, link-time optimisation and static protobuf: **`make tuned`** | 13 to 15% (three runs) |
| no address randomisation | 3 to 6% |
| each host bound to one core | 3% |
| 1 ms of timer slack (one run) | 4% |

The profile puts the busy code on few pages. It needs a run during the build, so it is a target of its own. A static libstdc++
would be a second copy beside the one that spdlog loads. Gateways and matchers gained 2% from a profile, and are left out.

Much of what a wake-up costs is the price of emulating 30,000 machines on a few hundred.

## One write for each delivery

The full fleet's hosts still took 117 µs of a request's 196. We had thought that two wake-ups a request were the floor, since a first
word must leave within a pulse. But a busy matcher [delivers two requests at a time](shared-writes.md), so the floor is two
wake-ups and one write for each *delivery*: 1.1 and 0.55 a request. Counters in the simulator said where the rest went: 0.28 wake-ups
a request for final answers, and 0.17 pulses that left microseconds before the baseline that would have made them needless.

One cell of 100 real hosts at 5,000 requests a second. Two to four fleets ran at once on the same eight cores of a busy machine,
without address randomisation. Savings come from such pairs, one or two for each row, and under 3% is noise.

| | wake-ups | writes | system calls | saves | p50 ms |
| --- | --- | --- | --- | --- | --- |
| before | 1.52 | 1.24 | 4.2 | | 64 |
| a final answer that is ready waits for a baseline that is coming | 1.54 | 1.08 | 4.0 | | 67 |
| and the host sleeps up to three pulses past a final answer | 1.35 | 0.99 | 3.9 | 11% | 76 |
| up to six, a pulse first looks for answers, and no wake-up to see if a planned lane hangs | 1.31 | 0.81 | 3.5 | 21% | 76 |
| no reading late | 1.33 | 0.82 | 2.8 | 4% more | 76 |
| beats ride on work and replies, and a host sweeps its links when it is awake anyway | 1.25 | 0.76 | 2.6 | 2% more | 77 |
| but valuable answers wait one pulse only: **chosen** | 1.30 | 0.86 | 2.8 | 3% less | 74 |

Matchers gain about 13% too, since they read less often. In thirteen simulated scenarios the share of optimum moved by -0.0004 to +0.002.

- **Reading late went** (last in the parent of 5bb8142). It needs a second system call on every wake-up, and with fewer wake-ups there
  is less to share. Cells of 25 hosts lose 3% by that. In return no request lies unread, and real hosts now do as simulated ones do.
- **A waiting answer is lost if its matcher fails.** One fault test caught it: the worst 3 s around a paused matcher fell to 0.926,
  under its limit of 0.93. Over 150 seeds the mean was 0.9562 with no wait and 0.9546 with it. Worth has a heavy tail, so an answer that
  is worth over half a deadline of lane time waits no longer than it used to, which gives 0.9557. That test fails on one seed in ten
  either way.
- **Plans hold 16 batches**, up from 8, to last until the next delivery.

Tried beside that, and dropped:

| option | result |
| --- | --- |
| deciding once after all of a delivery's requests, not after each | no gain: the second decision is warm, and the loop needs another turn |
| a host's load only on the first reply of a write, with or without one reused message | 1 to 1.5% |
| jemalloc in hosts | 6% worse |
| glibc's `mxfast=0`, or `tcache_count=100` | no change |
| the heap in one huge page | 3 to 5%, for tricks with `brk` and 2 MB a host |
| static OpenSSL and libstdc++ | 0% in one run and 6% in another |
| with those, code and heap in huge pages | 6% more |
| static libstdc++ in `make tuned` | no change in three runs |
| 1 ms of timer slack | 8% in one run, but in the next the machine stalled and it had the worst share of four fleets |
| plans' timers rounded down to 1 or 2 ms, so that a machine's hosts wake together | no change in three runs |

With [the static libraries](#starting), `make tuned` went from 151, 150, 157 and 149 µs to 126, 122, 125 and 123 in the same runs, and plain `make`
from 171 and 169 to 137 and 134. In one more run the eight cores were saturated, and old and new fleets collapsed alike. A host that is
behind holds nothing back and writes 2.5 times a request, so its cost rises just when there is least to spare.

Alternating runs on a machine of its own showed less, with a wide spread. They compare 1726b70 with 7eea088, whose routers also batch for longer:

| a host's µs a request | before | after | medians |
| --- | --- | --- | --- |
| the cell, `make tuned` | 136, 148, 150 | 117, 126, 136 | -15% |
| the cell, `make` | 133, 151, 132 | 118, 142, 121 | -9% |
| `steady` | 205, 214, 202 | 181, 186, 181 | -12% |
| `lanes` | 427, 466, 416 | 308, 267, 285 | -33% |

Not built:

- **TCP's acknowledgement as the first word.** The kernel of a paused host acknowledges too, and the first word is the baseline,
  which has to leave anyway.
- **A shared tick.** Ticks a pulse apart are two a request, which is more than hosts wake now.
- **Kernel TLS.** The test machines' kernel lacks it. OpenSSL's record layer is about a sixth of a host.

## Warming the caches

Under `strace`, a host at 50 requests a second wakes to read a delivery, and again a pulse later to write its baselines. Those two are most of its wake-ups. Dropping the second
would hold a baseline for the next delivery, about 40 ms, which is longer than a matcher's patience. So we tried to make each one cheaper. `make tuned`, one cell of 90 hosts, four fleets
side by side at a load of 40 to 50:

| | a host's µs, against the plain build in the same run |
| --- | --- |
| all allocations after the start from one small region, last freed first | -2% |
| prefetching the 120 KB of busy code at each wake-up | +1% |
| both, and prefetching that region | +1, +1, -2, +1% |
| static OpenSSL and libstdc++, at a fixed address | -7, +3, +1, +1% |
| 1 ms of timer slack | -6, -4, -3, -6%, and p99 rose by 0.5, 3, 8 and 1 ms |

None was kept. The slack would also come out of every deadline's margin, which is about as long.

All of this is for emulated lanes. In one pair of runs of four hosts, a host with `--real-cpu` woke 142 times a second and its lane's thread 37, against 88 in all when emulated.
We suspect [the timer that watches for stalls](real-lanes.md#which-clock), and did not try to do without it.

## Several lanes

These hosts woke 6.8 times a request, because every stage was split over all lanes, into shares of 3 ms or more. Splitting matters only
to a request that is short of time. `lanes`, four fleets at once; the shares are simulated:

| least share of optional work | µs a request | share of optimum | the same at a deadline of 60 ms |
| --- | --- | --- | --- |
| 3 ms | 258, 277 | 0.9965 | 0.9861 |
| 10 ms | 206 | 0.9964 | |
| 20 ms | 183 | 0.9965 | |
| a tenth of the time left | | 0.9965 | 0.9847 |
| a sixth | 213 | 0.9964 | 0.9849 |
| a quarter | 199 | 0.9964 | 0.9822 |

We took an eighth. In fourteen generated scenarios with two to four lanes, a tenth or a sixth moved the share by -0.007 to +0.002, and
on average by 0 and -0.001. Larger shares for baselines too saved nothing more.

A deadline of 60 ms gains only 8% from all of this. Its pulse is no longer than a baseline, so little can wait, and we did not
trade share for more.

## Holding answers where it pays

[Prompt answers](order-of-work.md) halved the median and made a host cost 30 to 67% more than in 0.1.0. Machines with 250 hosts then tipped over in a failover. The profile had no hot spot, as before:
a host read 0.65 times a request, wrote 1.54 times, and woke for nearly each. Simulated, in one cell of 100 hosts at 5,000 requests a second:

| a final answer waits for the next write | wake-ups | writes | host, µs | median ms | share |
| --- | --- | --- | --- | --- | --- |
| never | 2.13 | 1.54 | 280 | 37 | 0.9987 |
| up to 10 ms, if another is coming | 2.09 | 1.35 | 273 | 39 | 0.9986 |
| up to 10 ms | 2.01 | 1.17 | 263 | 44 | 0.9989 |
| up to 20 ms | 1.82 | 0.97 | 242 | 49 | 0.9986 |
| until 0.35 of the deadline is left | 1.68 | 0.82 | 227 | 53 | 0.9985 |
| the same, if it took over 25 ms | 1.88 | 1.20 | 251 | 37 | 0.9986 |
| and an emulated lane sleeps past such an answer: **chosen** | 1.78 | 1.21 | 243 | 37.5 | 0.9986 |
| never, and [sharing a write](shared-writes.md) counts twice | 2.01 | 1.52 | 266 | 41 | 0.9978 |

Short waits buy almost nothing, because a wait that meets no other write only moves its wake-up. Holding slow answers leaves the median and the p99 alone, but it is not free: the answers between them come later.
So only a cell with 3,000 requests a second does it. Quicker answers are held as the mean time that requests lie unread at hosts goes from 0.5 to 1 ms. That was 0.2 to 0.35 ms on calm machines, and 1.3 to 1.7 on those that tipped.
The matcher decides, since it hears from a hundred hosts while one sees a request.

Real processes on 8 cores, with at most 0.2% stolen. One run each, with fixed settings:

| | 200 hosts: host, µs | median ms | 300 hosts: host, µs | median ms | refused of 210,000 |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 193 | 84 | 189 | 84 | 0 |
| none held | 323 | 32 | 301 | 47 | 2,369 |
| slow ones | 263 | 30 | 280 | 48 | 1,738 |
| all | 245 | 47 | 238 | 52 | 0 |
| none, with 0.5 ms of timer slack | 289 | 31 | 282 | 42 | 984 |

The machine's speed drifted by a tenth, which is as much as the slack gained, so we left that out. The rule as it landed, in three alternating runs on a faster machine, with none stolen. Other changes lie between the two commits too:

| | 200 hosts: host, µs | median ms | 400 hosts: host, µs | median ms | p99 ms | refused of 280,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 88c758d | 194, 218, 211 | 30, 31, 30 | 215, 197, 218 | 40, 36, 39 | 154, 111, 151 | 668, 0, 637 |
| holding | 190, 179, 184 | 31, 31, 30 | 188, 182, 184 | 37, 36, 38 | 111, 112, 111 | 0, 0, 0 |

That wins back an eighth of a host, which is under half of the rise. Small cells on calm machines gain nothing. The rest is the price of the median.

`Squeeze.AMildOne*` left the fleet 0.8 cores and expected depth to go. Holding now absorbs that, so it leaves 0.65 at the same limits, and a new test checks that 0.8 costs only latency.

## Starting

A region's return starts 187 hosts on each machine at once. With 100 returning on four busy cores, each had used 45 ms of processor
time by about a second after its start. It loaded 44 shared libraries, 31 of them Abseil's and protobuf's. Those are now linked into
`tariff-host` in every build, which leaves 30 ms, and saves 4% of a request too.

| what is left | ms |
| --- | --- |
| OpenSSL: its tables, three PEM files and two handshakes | 13 |
| the kernel | 7 |
| the dynamic loader | 4 |
| the C library and our own code | 6 |

About a third of OpenSSL's part is P-384, which the test machine's own OpenSSL settings prefer for key exchange. X25519 is twenty
times as fast. Tariff leaves that choice to the machine's owner. The ledger's first segment is 256 KB, and does not show.

## Saturation

225 hosts on each 8-core machine left 12 to 29% of it idle, and the run collapsed: processes stalled for up to 80 ms, 3.6%
of requests were refused and the share fell to 0.57. Budgets and versions held. Stalls past the patience cause retries,
which cost more processor time. At 150 hosts a machine, the same build refused 1 of 779,000 requests in a run without
faults.
