# Real hosts: threads, sockets and shared cores

## The problem

Emulated lanes reached 0.99 of the optimum. Eight real lanes got 0.927 at 764 µs of the host's own processor time a request, and
a gRPC ranker about 0.95 at 800 µs. With a baseline of 0.4 ms, hosts refused requests at half of their budget. A stalled host
also undercharged its remote ranker.

All figures are from 8-core AMD EPYC virtual machines of a shared farm, with under 3% stolen unless stated. Their speed moves by a
fifth from run to run, and all roles move together.

## The roofline

A request moves about 8 KB: itself, two answers, and scores for some 700 items. Copying and encrypting that takes under 5 µs. The
rest is wake-ups. With threads there are an arrival, two writes that each wake the matcher, and perhaps a lane. A remote ranker adds
a write and a wake-up for each of about four calls. `bench/bare_host` does only that:

| the bare program, µs a request | |
| --- | --- |
| 8 threads at 400 a second; the loop writes the answers; the lanes do | 177 to 289; 129 to 228 |
| 16 threads at 800; the same | 149 to 240; 111 to 224 |
| 16 lanes behind TCP; behind Unix sockets | 271; 292, 227, 234 |
| the same with payloads of 2, 32 and 256 KB in each call | 287, 393, 820 |
| and only in the first | 283, 367, 398 |

So a wake-up costs about 30 µs here, and we had guessed 10. On the busy 32-core machine, where no core sleeps, the same program took
106 to 128 with threads and 177 behind sockets. The 100 and 200 µs that we aimed for are below the bare program on these machines.

## Who picks a lane's next call

A ranker with a two-stage baseline of 0.4 ms, on four hosts of one lane. Goodput is at 1.5 times what fits, and the share at half.

| design | goodput | share of the best lift |
| --- | --- | --- |
| the loop's thread, or a plan that it made (ca59129) | 0.5 | 0.81 at worst |
| the lane, taking a whole turn of the loop while the loop sleeps (929a872) | 0.83, 0.88, 0.85 | 0.91, 0.90 |
| the lane, under a lock around the host's decisions alone: **chosen** | 0.98, 0.96 | 0.957 |
| and a busy loop turns only every 1 ms | 0.99 | 0.959 |

In the second design a lane that found the loop awake had to post its result and sleep, 900 times a second, because the loop held
the lock while it read, decrypted and wrote. The third holds it for microseconds, so a lane can spin. It wakes the loop by a timer
descriptor, and only if an answer is due before the loop would wake anyway. Rationing the loop's turns saved a sixth of a 16-lane
host's time at 4 ms and nothing at 1 ms, so it is not worth the wait.

Lanes that write their own answers would save a fifth, by the bare program. But writing would take lane time, and `Conclude` would leave
the host's thread, which rankers may rely on.

What remained was charged to the baseline: 411 µs for 394 of work. The stopwatch timed its own system call, and cheap items went in
chunks of 16, 128 and 1,024, each a call of the ranker. Reading the clock last and starting with 50 µs of items gave 0.968 to 0.973.
Sizing the first chunk by the lane's last call of that scorer, and rounding in place of rounding up, gave 0.985 to 0.994.

## What a stall is charged

The loop took its own stalls off every call. But a ranker in another process works on, and so does an accelerator.

| option | fault |
| --- | --- |
| take stalls off, as before | undercharges without bound |
| charge a call that met a stall its limit | undercharges one that also overruns; kept for threads, where only a pause of the whole process counts |
| the kernel's time of the response's arrival | not built: it cannot tell a paused ranker from a busy one |
| the whole time, unless the ranker reports its own: **chosen** | overcharges, which is safe |

Overcharging has a price: through unary calls with no report, `costly_calls` got 0.952 with 11% wasted (8% was stolen from one
machine), against 0.984 and 3%. Our first run with a pause found another fault. A host that stood still between deciding on a call
and writing it timed that call out and charged half a second. A timer that fires late now grants the stream's patience once more.

## A ranker in another process

One host of 16 lanes at 800 requests a second, with a ranker on gRPC's C++ library.

| change | the host, µs a request | the ranker | share of optimum |
| --- | --- | --- | --- |
| unary calls | 361 | 1,703 | |
| a stream for each lane: **chosen** | 309 | 648 | 0.996 |
| jemalloc | 302 and 314, against 341 and 301 | | |
| a turn only every 0.25, 0.5 or 1 ms | 267, 315, 294, against 323; the gateway moved alike | | 0.996 to 0.999 |

A Unix socket costs what loopback TCP does. It is there because it needs no port. One stream for each lane needs no call numbers, and
a hung call ends only its own stream. Of the host's time 43% is the kernel's, 6% picks the best items, and nothing else passes 3%.

| payload | in each call: host, ranker, share | once |
| --- | --- | --- |
| 2 KB | 355 to 380, 708 to 799, 0.994 to 0.998 | 365 to 378, 759 to 811, 0.991 to 0.998 |
| 32 KB | 434 to 481, 806 to 1,007, 0.955 to 0.995 | 407 to 459, 782 to 1,019, 0.964 to 0.995 |
| 256 KB | 951 to 1,018, 1,610 to 1,670, 0.64 to 0.77 | 647 to 732, 952 to 1,145, 0.85 to 0.92 |

That is four runs each, but for one pair at 2 KB that lost 3% and 6% to other guests (0.957 once, 0.888 in each call). Sessions
would need an end, and would leak when a host dies. A cache that may forget needs neither: a miss costs one call.

A remote lane still idles for the round trip: 1.3 ms between an accelerator's calls of 13 ms. The 10% that a budget of 0.9 leaves
covers that on a quiet machine. With a tenth stolen, a host spent only 0.74 of its budget at worst. Keeping a second call in each
stream would hide the trip, but a baseline would wait behind two calls. It is not built.

On two machines, `accelerators` through streams got 0.901 before 55d4e3e, then 0.860 and 0.880 while hedges ejected queued hosts, and 0.881
at 18823db. Two runs with a quarter of one machine stolen got 0.54 and 0.51. One region without faults got 0.885 through gRPC and 0.897
emulated, so on a quiet machine the socket costs about one point. We did not separate the region's loss, whose worst 3 s got 0.20.

## Lanes that share cores

Two hosts of four lanes on two cores, which could score 667 baselines a second. The host already scaled the clock by its lanes' duty.

| offered | 550 | 650 | 1,300 | 2,600 |
| --- | --- | --- | --- | --- |
| answered, and wasted | 546, 7% | 537, 12% | 426, 32% | 394, 35% |
| after the three changes below | 555, 6% | 610, 2% | 605, 1% | 591, 2% |

A running call counted as done once its cost had passed on the clock, though it had had a quarter of a core. The duty's prior made it a
tenth too high. And the queue was filled to the deadline, so any error made every baseline begin too late. We did not measure them apart.

Below overload such hosts still waste 15% on depth that they cut. Four emulated lanes of a quarter speed waste 4%, and one whole lane
1%. Running fewer lanes at once might mend that, and was not tried.

## Against a pinned depth

Tariff got 0.972 to 0.993 where a pinned depth that just fits got 0.999, with learning on or off. The price drifted until the backlog
was at its target. Where the next step is worth a twelfth as much, it crossed that whole range, so it bought a few such steps and then cut a
few good ones. A pin lets the queue absorb the noise. Since 55d4e3e steadied the price there, four runs gave 0.996 and 1.001 with under
1% stolen, and 0.991 and 0.978 with 1.5%.

## A gap in the demand

The loss at the knee is still there. Four real lanes at 1,220 requests a second, on 8 cores; the pin got 0.999 in four runs, at a median of 13 to 15 ms. A trace
showed the price crossing the gap every few seconds, by drift and by the prediction's false alarms. Under 0.3% was stolen but in the last row (up to 3.7%).

| design | share of the best lift, run by run | median ms |
| --- | --- | --- |
| as it is (**kept**) | 0.998, 0.986, 0.985, 0.991 | 13 to 15 |
| in a gap the price rises ten times slower | 0.986, 0.992, 0.995, 0.998, 0.984, 0.987 | 12 to 17 |
| and jumps up only at a backlog of 0.7 | 0.991, 1.002, 1.001, 0.993, 0.992 | 33 to 107 |
| slower both ways, and every jump needs the backlog to agree | 0.980 to 0.999, mean 0.991 of eight | 13 to 95 |
| held in the middle while the long-run rate just fits (b8bd380) | 0.969 to 1.000, mean 0.990 of eight | 13 to 75 |
| the same, entered only with a short queue | 0.966 to 1.000, mean 0.988 of seven | 14 to 76 |

Only the third gained, by 0.006 and at several times the latency. At a load of 0.994 nothing drains a queue but cutting, so whatever builds up as the traffic rises is paid
for sooner or later. A pin starts empty, and its own median was 15 to 106 ms in four other runs.

In those four, on a machine that ran two more fleets, the knee got 0.987 to 1.000, and 4,500 requests a second only 0.954 to 0.993. Alone on 8 cores that
rate got 0.985 and 0.991, with a goodput of 1.00.

## What is left of a remote host's time

A profile of `hosts/remote` gave the kernel 40%, half of that for waking threads, the host's own code 40%, libc 10% (mostly the allocator), TLS 6% and HTTP/2 3%. No
function of ours passed 1%. The host took 1.3 to 1.4 times the bare program beside it, which itself took over 300 µs, so only fewer calls for each request could reach 200 there.
One machine gave 257 to 266 while it ran other fleets, and the bare program 111 just afterwards. Chaining stages in one call would change the rankers' protocol, and was not built.
