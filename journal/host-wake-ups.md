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

The target is still missed. A host's first word must leave within a pulse of a request, which holds it near two wake-ups a request
at this rate. Much of what each costs is the price of emulating 30,000 machines on a few hundred.

## Saturation

225 hosts on each 8-core machine left 12 to 29% of it idle, and the run collapsed: processes stalled for up to 80 ms, 3.6%
of requests were refused and the share fell to 0.57. Budgets and versions held. Stalls past the patience cause retries,
which cost more processor time. At 150 hosts a machine, the same build refused 1 of 779,000 requests in a run without
faults.
