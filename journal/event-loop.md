# The event loop: what a request's CPU goes on

## The problem

The targets were a gateway and a matcher at half of HAProxy's CPU, 180 µs for all of Tariff, and 2 ms added at p99. The first
real cell, with 100 hosts at 5,000 requests a second, took about 70 µs in the gateway, 100 in the matcher and 300 to 400 in hosts.

`perf` found no hot spot. No function of ours had more than 3%, and the kernel had 40 to 60%. Even `__errno_location` had 0.8% of a host,
which says that the cost is code and data gone cold between wake-ups, not instructions. So the options below are about waking
and writing less. All figures are µs of CPU a request on a shared 32-core EPYC virtual machine, from alternating runs.

## Asio's reactor, or epoll

Under `strace` a host on Asio made 17 to 20 system calls a request: an empty read after each read, an empty poll each turn
because Asio cannot say when a batch of events ends, and several `timerfd_settime` for each timer. `epoll_pwait2` takes its
timeout in nanoseconds, so a timer costs no call at all. Commit f1c1f71 against its parent, without batching:

| loop | gateway | matchers | hosts |
| --- | --- | --- | --- |
| Asio (last in 995256c) | 66, 80, 80 | 97, 110, 109 | 326, 362, 348 |
| epoll: **chosen** | 66, 80, 79 | 93, 104, 102 | 283, 279, 276 |

We expected the routers to gain most. They gained 0 to 6%, and hosts, which live on timers, 13 to 23%. The price is about 200 lines of
our own, and Linux 5.11. Asio still parses and resolves addresses.

## Batching turns

A fixed tick would delay every request on an idle fleet. So turns come from a token bucket: 16 at once, and then one a period. A
loop that is out of turns sleeps instead of waiting on epoll, which also spares each sender the interrupt that would wake it.
Unary calls, with real scoring times, where HAProxy took 134 to 136:

| period µs | gateway | matchers | together |
| --- | --- | --- | --- |
| 0 | 87 | 109 | 196 |
| 500 | 63 | 85 | 148 |
| 1000 | 52 | 80 | 132 |

We first chose 500 µs, for fear of what waiting would cost in share of optimum, and left the routers level with HAProxy. Measured,
it costs nothing. One cell of 100 real hosts at 5,000 requests a second and a deadline of 180 ms, with the client library batching
too, in two alternating rounds:

| period | share of optimum | client | gateways | matchers | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 ms | 0.9988, 0.9985 | 67, 68 | 91, 97 | 98, 99 | 51, 52 | 127, 126 |
| 2 ms: **chosen** | 0.9986, 0.9992 | 33, 33 | 59, 60 | 72, 72 | 58, 58 | 130, 133 |
| 4 ms | 0.9990, 0.9984 | 22, 22 | 39, 39 | 63, 61 | 66, 66 | 139, 140 |

A turn costs about 100 µs however little it does, because the caches have gone cold since the last. 4 ms saves 40 µs more, but
every answer comes 8 ms later, and each retry has less time. So the period was at first a 90th of the deadline. It shrank to a quarter of
that as the load fell, since a router that needs a tenth of a core has nothing worth saving. The simulator does not model turns.

## Batching by slack

The guess above, that a light router has nothing worth saving, was wrong for a small fleet, in which every router is light. On
`steady.toml` a request cost 800 to 960 µs. We had expected beats, pulses and reports to be the cause. Counting each thread's
voluntary switches showed otherwise: the standby matcher, which has all the beats and no requests, took 9 µs, and every role's
cost was about 100 µs times its wake-ups, which were 1.8 for each request in the client, 2.1 in gateways and 1.4 in matchers.

Simply batching at low load would hurt the requests that can least afford it, such as those of a dead region's users, who
may arrive with 35 ms. But every request that a router sends states its time left. So the loop notes the least of the last 0.1 to
0.2 s, and waits a part of that. The load's rule stays as a floor: a machine that is short of CPU makes requests hurried, and
must not answer by batching less. Under 2,400 messages a second nothing waits, which keeps an idle fleet's latency.

Two regions of 25 hosts, old and new side by side at a load of 40 to 70. CPU is of client, gateways and matchers together.

| case | wait | CPU µs, old | new | share, old | new |
| --- | --- | --- | --- | --- | --- |
| 40 ms apart, two runs | a 45th of the time beyond 30 ms | 431, 404 | 227, 206 | 0.9965, 0.9961 | 0.9968, 0.9975 |
| a deadline of 80 ms | the same | 464 | 403 | 0.9648 | 0.9649 |
| 40 ms apart | a 35th beyond 25 ms: **chosen** | 434 | 192 | 0.9973 | 0.9966 |
| 145 ms apart, and one is killed | the same | 380 | 274 | 0.826 | 0.842 |

The last case refused 624 requests before and 489 after. The price is latency under load: p50 rose by 10 ms and p99 by 3.
The longest period also doubled, to a 45th of the deadline, since the first table shows no loss at 4 ms.

| also tried | result |
| --- | --- |
| The client gives a run of up to 16 requests to one gateway, to share a write. | About 3 µs, within the noise. It was in the new build of the last two rows. Dropped. |
| `TCP_QUICKACK` off before each write, to save bare acknowledgements. | 2.87 segments a request against 2.91, and the same CPU. Dropped. |
| Shared writes over 2 ms of a turn, not 1. | No change. Dropped. |
| Callers prefer one gateway while it is light. | Not built. It might save 30 µs, but one gateway's death would then hit every request in flight, and a small fleet would no longer show gateways routing independently. |
| Every process's beats on one tick. | Not built. It helps only where processes share a clock and a machine. |

Commit 1726b70 against caf3c3a, alternating on a quiet machine. The latter also has [a cheaper store](store-client.md#what-an-idle-store-costs)
and hosts that [hold final answers](host-wake-ups.md).

| | `steady.toml`, all roles, µs | share | p50 ms | routers over HAProxy, unary | client library | idle p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| before | 800, 958, 833 | 0.9970, 0.9970, 0.9968 | 57, 56, 57 | 0.54, 0.51, 0.49 | 0.47, 0.48, 0.44 | 1.02 to 1.35 |
| after | 382, 457, 390 | 0.9973, 0.9976, 0.9972 | 77, 78, 77 | 0.39, 0.45, 0.40 | 0.32, 0.37, 0.34 | 0.93 to 1.26 |

The cost is still not flat. A small fleet's routers now wake 300 to 400 times a second each, and fewer would take longer waits.

## The mean, or the most hurried

Gateways of a steady fleet turned 400 to 500 times a second, not 250. About one request in a hundred is served abroad, so nearly every tenth of a second has one
that is hurried enough to halve the period. 259ed29 went by the mean time left, and by the most hurried only below 77 ms. Pairs side by side, at a load of 60 to 80:

| fleet | pairs | processor time saved | points of share lost | p99 |
| --- | --- | --- | --- | --- |
| two cells of 90 hosts, 75 ms apart | 9 | -4 to 6%, median 2% | -0.1 to 1.1, median 0.06 | -1 to +8 ms |
| `steady` | 3 | 9, 9, 5% | 0.04, 0.17, 0.13 | +1 ms |

We took it out. In a small fleet the 25 µs are 0.14% of a request's compute, so the trade is even, and three of the large cells' pairs lost over half a point. We suspect
that longer waits and stalls together pass for lag, and did not confirm it. Making every timer wait for the next turn, as a bound on what merging timers could give,
saved nothing in two runs of a cell of 90, and 2% in one of `steady`.

## Estimate and match

Choosing a depth without branches, and not clearing arrays that are about to be filled, took the median of three runs on a
quiet machine from 1.00, 0.97 and 1.13 µs to 0.98, 0.92 and 1.03, in cells of 25, 100 and 250 hosts. On another machine the same
binary takes anything from 0.65 to 1.4 µs from one second to the next, probably by what runs on the core's other thread. AVX2 for the loops over
depths gave about 7% more, which is not worth two builds of a function. A branchless search for the soonest host gave nothing
at 25 and 100 hosts, and lost 15% at 250.

## Sockets

A matcher's socket traffic alone, without TLS, parsing or decisions: one write and two reads a request, on 100 peers, in turns of
2 ms. `bench/trials/sockets.cc` in commit 8f0bc70, three runs each on a busy machine.

| | a write wakes the peer | the peer naps |
| --- | --- | --- |
| TCP, epoll, `send` and `recv`: **chosen** | 29, 31, 37 | 25, 23, 26 |
| io_uring, one submission a turn, registered files | 26, 33, 39 | 25, 28, 28 |
| the same with multishot receives | 23, 34, 34 | 23, 27, 25 |
| Unix sockets | 27, 35, 40 | 13, 14, 15 |
| UDP, one socket, `sendmmsg` and `recvmmsg` | 16, 26, 27 | 12, 13, 13 |

- **io_uring** gains nothing. Entering the kernel is not the cost. TCP and waking the receiver are, and it does both just the same.
  An earlier trial with turns of 500 µs (`bench/trials/uring.cc` in b46f61f) gave 36 to 41 against epoll's 34. Many containers
  also forbid it.
- **Unix sockets**, with or without TLS, help only where hosts share their matcher's machine, which is the lab and not a fleet.
  The lab's cuts and delays would not reach them either.
- **UDP** would save about 10 µs, for our own retransmission and ordering, and DTLS.

What did pay was [writing to fewer hosts](shared-writes.md). Packets for a request at 5,000 a second, from `ss -ti`:

| the owner matcher | writes | segments with data read | bare acknowledgements sent |
| --- | --- | --- | --- |
| with turns of 2 ms | 1.09 | 1.87 | 0.67 |
| once hosts held replies to share a write | 1.09 | 1.41 | 0.46 |
| and with shared writes | 0.58 | 1.16 | 0.47 |

HAProxy writes 3.2 to 3.7 and reads 1.7 to 1.9. The standby woke for each host's beat apart. Hosts now beat in answer to their
matchers, so the answers come together, and the standby fell from 8 µs to 4.

## Small things

Two to four alternating runs each, on a busy machine, where differences under 4% are noise.

| change | gateway and matchers | |
| --- | --- | --- |
| no `Peer` for each unary call, and no HTTP/2 priority tree | 4 µs less in the gateway | kept |
| jemalloc | 6 to 8% less, and 10% off the simulator | kept |
| a larger `glibc.malloc.tcache_count` | the same gain for unary calls | only the environment can set it |
| each router pinned to a core | 8% less in the matchers | left to the operator |
| the heap in huge pages | 12% less in the matchers once, and 3% later | dropped |
| OpenSSL's read-ahead, or releasing its buffers | no change | dropped |
| ChaCha20 for AES-GCM | up to 6% more | dropped |
| Reno for BBR | no change | dropped |
| protobuf, Abseil and libnghttp2 linked statically | no change | dropped |

Not built:

- **Arenas.** Roles move parts of messages into one another, which an arena would turn into copies.
- **Sealing TLS records ourselves.** OpenSSL is about 10 µs of a matcher, little of it in the cipher, but that is not code to own.
  We later [built it, and took it out](tls-records.md).
- **OpenSSL's memory BIOs.** A 20-line BIO reads from the socket's buffer and appends to ours, with one copy fewer each way. It was
  not measured against them.

## The first round against the targets

Commit 073aadc against c963a93, alternating on a quiet machine, at 5,000 requests a second:

| | routers over HAProxy, unary | the same, client library | all of Tariff with the client library, µs |
| --- | --- | --- | --- |
| before | 1.00, 1.05, 0.97 | 0.95, 1.04, 1.00 | 409, 543, 535 |
| after | 0.47, 0.51, 0.50 | 0.42, 0.47, 0.44 | 238, 272, 254 |

The last column also has [the hosts' gains](host-wake-ups.md). Half of HAProxy was then met with the client library, and for unary calls
at 10,000 a second. At 5,000 they were on the line until [batching followed slack](#batching-by-slack). The idle p99 was
1.0 to 1.5 ms before and after: the 3 ms that we once saw did not come back. 180 µs for everything was missed. A gRPC backend
that only waits for one timer takes 200 µs at 50 requests a second on this machine.

## Wrong guesses

- **HAProxy's backends can share a process.** That process is nearly always awake, which spares HAProxy the cost of waking it:
  it took 102 to 111 µs that way, though under other background load. Each backend is now a process, like each host.
- **HAProxy's thread is full at 10,000 a second.** It left two thirds unanswered with two threads as well. Its default of 100 calls
  on a connection capped our four at 5,700 a second. With that lifted it answers them all, and costs the same at 5,000.
- **A busy machine only adds noise.** With every core taken, HAProxy's cost *fell* by half, because it was starved into batching,
  while it left most requests unanswered. The benchmark prints the unanswered for that reason.

## Stalls

A role must not take its own stall for its peers' silence, so input comes before timers. Reading the clock after the poll is not
enough, because a stop signal lands just as the poll returns. Each poll instead yields a time before which all input has been
delivered. If a timer is due and that time is over 500 µs old, the loop looks again, at most eight times.

## Deadlines behind handshakes

That rule broke the first promise. When every router woke from a 2 s pause, the client library ended requests up to 140 ms late. In
those 200 ms, `perf` put 79% of the client's time in OpenSSL and under 2% in our own code, so sending the waiting requests again,
which we had suspected, was innocent. Each gateway had several overlapping attempts waiting, all were answered at once, and each
handshake counted as input, ahead of every timer. Fewer attempts would only have moved the limit to more gateways, so we did not try it.

- A socket in its handshake is *slow*. It comes after other input and timers, and slow ones together get about as long as the rest of
  the turn took, from 0.5 to 20 ms. A fixed share would starve the links of a busy node.
- Ending a request judges no peer, so it need not wait for all input. After each millisecond of input the loop calls `Role::Expire`,
  in the client library and the gateway. Silence is still judged only in `OnWake`. A request that is already 5 ms overdue is
  ended before any input (d6b3d05), because two stalls in a row made responses later than either.

Four regions, a deadline of 400 ms, 11,056 requests and three such pauses a run, alternating, at a load average of 50 to 60 on 32 cores:

| | late, beyond the client's own stall | over 400 ms, stalls included | slowest, ms |
| --- | --- | --- | --- |
| before | 35, 20, 40 | 97, 65, 84 | 497, 465, 524 |
| both changes | 0, 0, 0 | 10, 6, 14 | 411, 415, 416 |
| and in rounds: **chosen** (run later, at a load of about 15) | 0, 0, 0 | 2, 0, 1 | 409, 395, 401 |

The second row hid a loss. Listeners still accepted on every turn, ahead of the handshakes, and so took up attempts that their peers
would soon have given up. With 100 hosts, refusals went on for 1.5 and 1.3 s after the routers woke, against 0.32 and 0.33 s before.
A TLS listener is now slow too, and slow descriptors are served in rounds, once each: 0.24 and 0.22 s.

Three longer runs with one such pause had none late. One of them, beside other tests, still failed the limit on excused responses, with 43
of 30,893: at the wake, when every process shakes hands, a client thread was off the processor for 70 ms.
