# Figures of earlier commits

These runs stood in the manual until aee707e. Most precede the second request path, and each names its commit. `docs/results.md` has the
current figures.

## Scaling

The whole of Fennel, 30,000 host processes at 1.5 million requests a second, has run on 172 to 188 machines. Lanes are emulated
throughout.

### How many of each

| role | rule | Fennel |
| --- | --- | --- |
| cells | 80 to 120 hosts of mixed classes, and at most 8,000 requests a second after the loss of a region. | 250 to 380 |
| matchers | Two for each cell, on different machines, with a core each. | 500 to 760 |
| gateways | One for each 10,000 requests a second of a region's own peak, with a core each, and at least two. The region nearest to a lost one takes all of its users. | 150 to 200 |
| coordinators | Two for each region, with a core each. | 8 |
| store members | Five, or three, placed so that no region holds a majority. | 5 |

Larger cells cost less processor time, and smaller ones leave a matcher more room on a slow machine.
Every router is one thread. Leave its machine a third idle: a process that stalls for a sixth of the deadline is taken
for silent, and the retries cost more processor time still. Callers need the same room, since they keep the deadline.

### On separate machines

Each column is one run of `fennel.toml`, by the commands for several machines: 150 s, with a
budget cut at 40 s and a whole region killed from 70 to 110 s. Each of the fleet's machines has two cells' hosts and owners, two other
cells' standbys and a gateway. Hosts were built by `make tuned`.

The machines are virtual, with 8 cores of an AMD EPYC, or 4 for callers, and every link has mutual TLS. Round trips between regions are
emulated at the scenario's, and are about 2 ms inside a region. The machines were shared with others: in each run, three to six lost
30 to 53% of a second to them. The second run left out the slowest machine of each region in the first.

| | callers on the fleet's machines | the same | callers apart | the same, at 65% of the size |
| --- | --- | --- | --- | --- |
| commit; seed | c37a83b; 9301 | c37a83b; 9302 | 8e3c592; 9303 | 891fcd4; 9304 |
| machines of the fleet; of callers | 188 | 188 | 172; 64 | 112; 40 |
| `--cell-hosts`; `--gateways` | 80; 188 | 80; 188 | 88; 172 | 88; 112 |
| requests | 225,009,955 | 224,998,876 | 224,995,098 | 146,277,655 |
| share of optimum; worst 3 s | 0.994; 0.938 | 0.995; 0.947 | 0.994; 0.933 | 0.994; 0.944 |
| lost; late; refused | 0; 20; 352 | 0; 13; 26 | 0; 9; 6 | 0; 0; 77 |
| late only by the caller's own stall | 305 | 310 | 3 | 0 |
| latency at p50; p99 | 81; 154 ms | 82; 154 ms | 81; 154 ms | 79; 149 ms |
| spend peak of a host; of a region | 1.044; 1.016 | 1.044; 1.017 | 1.046; 1.017 | 1.044; 1.017 |
| versions that fell, changes lost | none | none | none | none |
| from the cut's acknowledgement to the last host | 79 ms | 52 ms | 80 ms | 81 ms |
| µs a request: client, gateway, matchers, host, control and store | 14, 20, 53, 120, 1 | 14, 20, 53, 120, 1 | 12, 20, 54, 122, 1 | 12, 20, 54, 124, 1 |
| µs a request in all, without scoring | 208 | 207 | 210 | 211 |
| cores of the busiest coordinator: mean; highest second | 0.18; 1.06 | 0.18; 0.92 | 0.27; 0.94 | 0.18; 0.78 |
| the same of a store member | 0.09; 0.94 | 0.08; 0.80 | 0.08; 0.70 | 0.08; 0.90 |
| cores busy before the loss, with the load and the network | 486 | 477 | 511 | 322 |
| largest host process, private memory | 2.1 MB | 1.9 MB | 2.2 MB | 2.2 MB |

The client's figure includes drawing and recording the load. A coordinator's and a store member's highest second is that of their own restart.
Cells of 183 hosts cost [less processor time](scaling-out.md#cells-of-92-not-183), and ride out stalls worse.

**None of these runs is clean.** The checker allows no late answer, and no refusal outside overload or a failure's first second.

- In the first two runs, all refusals but one were of callers on three machines that were losing a third of their time just then.
  The second also fails the check of grants, because the lab had one machine's start 6 ms off.
- In the third, the 6 refusals came half a second after the load began, for a reason that was not found. The 9 late answers were 1 to 3 ms
  late, at two callers whose loops were held up for about 7 ms. The library has since kept 10 ms back from such requests, in place of 4.5.
- The fourth has that change, and is scaled by `--hosts 0.65 --traffic 0.65`. All its refusals but one came within half a second, in the region
  that had just taken on the lost one's users.

#### On slower machines

The latest large run is smaller, and worse. It is commit 389e121, seed 9401, at `--hosts 0.208 --traffic 0.208`: 6,240 hosts on 36 machines,
laid out as above, with 12 more for callers.

| | |
| --- | --- |
| requests; lost; late; refused | 46,806,394; 0; 0; **3,183**, nearly all while the region was away. Six more were late by their caller's own stall. |
| share of optimum; worst 3 s | **0.939; 0.830** |
| spend peak of a host; of a region | 1.046; 1.012 |
| µs a request: client, gateway, matchers, host, control and store | 14, 23, 72, 187, 4, which is **300** in all |

These machines took twice as long for the same scoring as twelve others did, on which a request cost about 120 µs. That is one likely cause. Another is that
that commit's retries fed a shortage of processor time, which is [since lessened](sluggish-regions.md) but not measured at this size. Where a request costs this much, 174 hosts are too many for 8 cores.

#### Machines that stall, and a short deadline

Three runs each, by the same commands, on virtual machines of 4 cores with callers apart. A hypervisor stole 1 to 6% of the median machine's time, and 8 to 23% of the worst's.
The [journal](stalling-machines.md) has the runs on worse machines.

| scenario | machines of the fleet | share of optimum | refused | simulated |
| --- | --- | --- | --- | --- |
| `pressure/stalled_machines` | 24 | 0.969 to 0.977 | 1, 18 and 220 of 4 million; all but two as the load began | 0.982 |
| `further/short_deadline` | 6 | 0.937 to 0.958 | 0, 0 and 1 of 148,000 | 0.943 |

### In the simulator

    tariff lab simulate scenarios/fennel_short.toml --gateways 4000 --no-scoring --check

That is the full fleet with 4,000 gateways for 17 s, through a budget cut and the loss and return of a region. In one run of
commit 946c002, all 25,497,208 requests were answered in time and nothing was broken. The share of optimum was 0.988, and
0.977 in the worst 3 s.

### Memory

`tariff lab run scenarios/soak.toml` plays 21 faults and changes in 30 minutes on 18 hosts. In one run of commit b060b47, on a machine
at a load of 50 to 90, all 1,620,012 requests were answered and nothing was broken. The share of optimum was 0.988, and the checker's target for a region's least spend
was missed. A store member grew in steps at the first faults, which begin at minute 5, and by under 1 MB after minute 20. No setting of etcd or Go that was tried
[ends that](store-client.md#a-members-memory).

| largest process, private MB | minute 5 | minute 15 | minute 20 | minute 25 | minute 30 |
| --- | --- | --- | --- | --- | --- |
| host | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 |
| matcher | 5.2 | 5.7 | 5.7 | 5.7 | 5.5 |
| gateway | 4.9 | 5.3 | 5.3 | 5.1 | 5.1 |
| coordinator | 9.3 | 11.4 | 11.8 | 10.0 | 9.2 |
| store member | 25 | 41 | 46 | 47 | 47 |

A later run, at eb8a205's store, gave 26, 44, 49, 49 and 50 MB for that row, again with every request answered. Reads now add small entries to etcd's log, which
[stops growing](store-client.md#what-bounds-it) at 5,000.

### What gives way first at ten times Fennel

No fleet of that size has been run or simulated. The request path has no shared part, so it grows by adding cells and gateways.

1. **Versions.** Every router gets the whole state, which grows with the cells, and every host gets a slice of each
   version. The planner writes up to three a second while routers stall. Ten times the cells and ten times the routers is a hundred times the
   bytes, and etcd keeps its last 5,000 versions in memory. Routers would need differences in place of whole states.
   With 3,000 cells a state is 358 KB, and 798 KB while cuts are unconfirmed, of the 1 MiB that the store takes. Crews would add to that.
   A change of budget takes a coordinator 55 ms (`tariff-bench --benchmark_filter=ChangeBudget`).
2. **Coordinators.** Each one reads every matcher's and gateway's report on one thread: over 8,000 a second at that
   size. They would need to pass on only each region's sums.
3. **Limits of the formats:** 32 regions, 64 depths and 12 scorers.

## What a request costs

Figures are from a 32-core AMD EPYC virtual machine with nothing else on it, and from commit caf3c3a unless a section
says otherwise. A range covers three runs, and a single figure is from one. Trust the ratios more than the microseconds.
Every hop has mutual TLS, and lanes are emulated. That commit precedes the present request path, which answers sooner and
takes more processor time.

    $ make everything
    $ tools/install-packages bench/forwarding/packages.txt
    $ export PYTHONPATH=tests/e2e

### CPU

One gateway and one cell, with a host process for each 50 requests a second, on loopback. HAProxy 2.6 forwards the same unary
calls to as many backend processes, with a thread for each 5,000 a second. Every request was answered.

    $ python3 bench/forwarding/run.py --repeats 1 --seconds 3
    $ python3 bench/forwarding/run.py --repeats 1 --seconds 2 --hosts 200 --rate 10000 --callers 8

| µs of CPU a request | requests a second | gateway | both matchers | together | over HAProxy, run for run | hosts | caller |
| --- | --- | --- | --- | --- | --- | --- | --- |
| HAProxy, unary | 5,000 | | | 141 to 158 | | 180 to 233 | 87 to 97 |
| Tariff, unary | 5,000 | 22 to 29 | 32 to 42 | 54 to 71 | 0.39 to 0.45 | 127 to 151 | 49 to 59 |
| Tariff, client library | 5,000 | 15 to 19 | 31 to 40 | 46 to 59 | 0.32 to 0.37 | 118 to 144 | 13 to 16 |
| HAProxy, unary | 10,000 | | | 151 to 167 | | 194 to 214 | 70 to 75 |
| Tariff, unary | 10,000 | 22 | 31 to 37 | 53 to 59 | 0.32 to 0.39 | 135 to 151 | 44 to 46 |
| Tariff, client library | 10,000 | 13 to 17 | 29 to 37 | 42 to 54 | 0.26 to 0.36 | 131 to 155 | 12 to 16 |

With the client library a request costs 177 to 225 µs in all, and two thirds of that is the host's. The hosts'
figure includes the stand-in ranker's scoring, about 14 µs, and the ledger. Nearly all of the cost is in waking up with cold
caches, and in sockets. Estimating and matching a request takes 0.87 to 1.03 µs in cells of 25 to 250 hosts
(`tariff-bench --benchmark_filter=EstimateAndMatch`), or up to 1.8 µs on a machine that waits for its processors.

The two do not do the same work:

- Tariff batches, and pays for it in latency under load. HAProxy forwards at once.
- Tariff has two hops and a standby, estimates each request, and carries two replies for it. HAProxy's backends only
  wait.
- Only the unary rows have the same callers. The client library also batches what it sends.
- On loopback a sender pays for the receiver's TCP and for waking it, which is about a third of HAProxy's cost and a
  fifth of a matcher's.
- At 200 requests a second nothing is batched, and the gateway and matchers take 1.5 to 1.7 times HAProxy's CPU.

### Latency on an idle fleet

With scoring made all but free, this is the whole time from caller to host and back.

    $ python3 bench/forwarding/run.py --repeats 1 --idle --rate 200 --hosts 10 --seconds 4

| ms, at 200 requests a second | p50 | p99 |
| --- | --- | --- |
| HAProxy and a backend | 0.50 to 0.62 | 1.01 to 1.28 |
| Tariff, unary | 0.54 to 0.64 | 1.12 to 1.16 |
| Tariff, client library | 0.50 to 0.63 | 0.93 to 1.26 |

### Batching

A busy gateway, matcher or client library looks for input and writes only once a period. The period is at most a 45th of the
policy's deadline, and 4 ms. No timer waits for it, so deadlines are kept as before. It is the longer of two:

- What requests can spare: a 70th of their time left beyond 25 ms. The most hurried request of the last 0.1 to 0.2 s counts.
- What the load needs, however hurried the requests are.

| a router's load, at a deadline of 180 ms | input waits at most, if requests have 165 ms left | 95 ms | 40 ms |
| --- | --- | --- | --- |
| under about 400 requests a second | not at all | not at all | not at all |
| up to 1,000 | 2 ms | 1 ms | 0.5 ms |
| 4,000 | 2 ms | 2 ms | 2 ms |
| 8,000 or more | 4 ms | 4 ms | 4 ms |

A request crosses routers four times, and the client library twice, which adds about 10 ms to the median at the longest
period. `--batch-us` sets a gateway's or matcher's longest period: lower it if prompt answers are worth more to you than
CPU. The client library has no such setting. From 0.5 to 4 ms, the share of optimum [does not
move](event-loop.md#batching-turns). At commit c963a93:

    $ python3 bench/forwarding/run.py --repeats 1 --idle --seconds 2 --batch-us N

| `--batch-us`, unary at 5,000 a second, scoring all but free | gateway and matchers, µs of CPU | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 0 | 177 | 0.7 | 2.3 |
| 500 | 137 | 1.5 | 2.5 |
| 2000 | 80 | 4.8 | 7.2 |
| 4000 | 63 | 9.1 | 14.2 |
| HAProxy, in those four runs | 135 to 151 | 0.6 to 0.8 | 1.5 to 2.2 |

A busy matcher also leans towards hosts that it is already writing to, so that about half of its requests share a write and a
host's wake-up ([why](shared-writes.md)).

### Payloads

From an 8-core EPYC virtual machine at commit a73d327, with at most 1% of its time stolen. Hosts have 16 lanes and get 800 requests a
second each. Figures are medians of three runs, and count both gateways and both matchers.

    $ build/bench/rank-roofline
    $ python3 bench/forwarding/run.py --hosts 8 --lanes 16 --rate 6400 --seconds 3 --payload-bytes N [--idle --batch-us 700]

| payload | hosts | batching | least for two hops, µs | HAProxy, µs | Tariff, unary, µs | over HAProxy | through the client library | median added, unary |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 KiB | 8 | default | 23 | 146 | 85 | 0.56 to 0.60 | 0.53 to 0.67 | |
| 2 KiB | 8 | 0.7 ms | 23 | 155 | 105 | 0.65 to 0.73 | 0.61 to 0.74 | 1.8 ms |
| 2 KiB | 16 | 0.7 ms | 23 | 133 | 73 | 0.54 to 0.59 | 0.48 to 0.50 | 1.9 ms |
| 32 KiB | 8 | default | 77 | 248 | 200 | 0.71 to 0.81 | 0.80 to 0.85 | |
| 32 KiB | 8 | 0.7 ms | 77 | 246 | 181 | 0.74 to 0.76 | 0.75 to 0.83 | 1.5 ms |

The least is AES-GCM in both directions and a socket's write and read, with warm caches. Default batching adds 4 to 6 ms to HAProxy's median.

A payload costs each router about 2 µs a KiB, so one gateway or one cell carries about 500 MB a second. At 2,500 requests a second of 256 KiB
(`--hosts 4 --rate 2500 --callers 1 --haproxy-buffer 65536`), the client library got 98% answered through two gateways, unary calls to one gateway
about 60%, and HAProxy's one thread about 20%. Past what its links carry, the library refuses the excess early.
[The journal](payloads.md) has the designs.

### Beside other callers

A bystander sends 200 unary calls a second to a plaintext gateway, and scoring is all but free. On the machine and commit above, three runs of 4 s:

    $ python3 bench/forwarding/neighbours.py

| the others | unanswered | p50 ms | p99 ms | gateway's peak, MiB |
| --- | --- | --- | --- | --- |
| none | 0 | 0.9 to 1.4 | 1.8 to 3.0 | 28 |
| 15,000 connections close at once | 0 | 1.0 to 1.2 | 3.6 to 4.6 | 276 |
| 30 send as fast as the gateway reads | 0 | 2.4 to 2.7 | 29 to 78 | 31 |
| the same, and never read | 0 | 2.4 to 2.6 | 57 to 77 | 388 to 444 |
| 30 leave 1.5 GB of uploads unfinished | 0 | 1.2 to 1.8 | 12 to 31 | 412 |

A gateway serves its matchers and timers first, then callers that take under a millisecond a turn, then heavier ones, and last those that connect or leave.

### The size of a cell

One region of 100, 100 and 50 hosts of the three classes, at 12,500 requests a second for 14 s, under
`tariff lab run --cell-hosts N` at commit c963a93. No request was late or refused.

| hosts in a cell | share of optimum | client library, µs | gateways, µs | matchers, µs | hosts without scoring, µs |
| --- | --- | --- | --- | --- | --- |
| 25 | 0.997 | 9 | 33 | 153 | 196 |
| 100 | 0.999 | 9 | 18 | 53 | 167 |
| 250 | 0.999 | 9 | 15 | 40 | 162 |

### A hundred hosts, and a thousand

Three runs of each on one machine. The thousand are of commit 891fcd4.

    $ tariff lab run scenarios/steady.toml --duration 20 --out small
    $ tariff lab run scenarios/steady.toml --hosts 10 --traffic 10 --duration 20 --out large

| hosts | share of optimum | client library, µs | gateways, µs | matchers, µs | hosts without scoring, µs | coordinators and store, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 0.997 to 0.998 | 28 to 34 | 64 to 81 | 73 to 90 | 150 to 173 | 66 to 79 |
| 1,000 | 0.997 to 0.999 | 10 | 20 to 21 | 55 to 58 | 165 to 172 | 11 to 12 |

A thousand hosts take about 14 cores, and none of their requests was late or refused. Without those cores the fleet
[collapses](old-against-new.md#against-the-tag).

A request costs 380 to 460 µs in the small fleet, about twice as much as at full size. Its 13 coordinators and store members
take a third of a core whatever the load, and its routers see only two to five requests in a period.
Scaling says how much room to leave.

## What a host costs

Wake-ups and writes are nearly all of a host's own CPU. This page is about emulated lanes; real rankers have their own.

### CPU and latency

`steady` with mutual TLS, all on one 8-core AMD EPYC virtual machine. Each row has three or four runs, and under 1% was stolen in this release's.

    $ build/bin/tariff lab run scenarios/steady.toml --duration 30 --seed 311 --out run

| | share of optimum | median ms | p99 ms | µs a request: host, without scoring | matcher | gateway |
| --- | --- | --- | --- | --- | --- | --- |
| now | 0.996 to 0.997 | 24 to 26 | 107 to 112 | 339 to 351 | 162 to 170 | 175 to 184 |
| 0.1.0 | 0.996 to 0.998 | 73 | 146 to 150 | 231 to 260 | 118 to 132 | 114 to 130 |

Prompt answers [cost wake-ups](order-of-work.md). Scoring takes 17 µs more, and the ledger needs no system call. `make tuned`
[took 8 to 10% less](host-wake-ups.md#one-write-for-each-delivery) in 0.1.0.

A host takes about 30 ms of processor time to start and link to its matchers, nearly half of it in OpenSSL.

### Busy hosts

A host makes one decision at a time, however many lanes it has, and each costs more as its queue grows. Keep a host process to about
2,000 requests a second, and run several on a larger machine.

### What waits

A final answer leaves at once. A baseline may wait until a pulse after its request came, unless that had under three
fifths of the deadline left. It then shares another answer's write, or is not sent at all because its final answer is ready.

An emulated host sleeps until it expects something to send, so an answer whose last stages run quicker than expected leaves a little late.

## Real rankers, measured

Hosts with real threads or a gRPC ranker, default settings and mutual TLS, on 8-core AMD EPYC virtual machines with under 2% stolen.
A machine's speed moves by a fifth between runs. The [journal](real-hosts.md) has the designs that lost.

### One host

`bare-host` (`bench/bare_host`) only moves the same bytes and wakes the same threads, so it shows the kernel's price. It ran alternately.

    $ build/bin/tariff lab run scenarios/hosts/threads.toml --real-cpu --out run
    $ build/bench/bare-host --lanes 8 --rate 400

| scenario in `hosts/`, and flag | `bare-host` flags | share of optimum | the host's own µs a request | bare |
| --- | --- | --- | --- | --- |
| `threads`, `--real-cpu`: 8 lanes fill the machine | `--lanes 8 --rate 400` | 0.994 to 0.995 | 251, 256, 314 | 177, 181, 208 |
| `sixteen_threads`, `--real-cpu`: 800 a second | `--request-ms 7` | 0.997 | 279, 281, 283 | 149, 150, 174 |
| `remote`, `--grpc-ranker stream`: 16 lanes, 800 a second | `--ranker unix` | 0.999 | 301, 341 | 227, 234 |

On a slower machine, with no bare run beside them, `threads` took 392 µs and `remote` 355. Unary calls cost the host about a sixth more than a stream, and the ranker's gRPC library over twice as much. A payload of 32 KB adds
about 50 µs, and one of 256 KB about 330, if the ranker keeps it.

### Fleets

Each region has a machine, with the scenario's round trips between them.

| scenario, with `--grpc-ranker stream` | share of optimum | stolen from the worst machine | refused |
| --- | --- | --- | --- |
| `costly_calls` | 0.984, 0.982, 0.976 | 1%, 3%, 16% | none |
| `accelerators` | 0.881 | 3.5% | 0.4% |

`accelerators` refuses more than a region's loss excuses, while one machine carries all its traffic. In these runs the checker also could
not tie up to 101 answers to their grants. The machines' clocks are the likely cause, since it ties all of them on one machine.

A remote lane idles while a response and the next call travel: about a tenth of the time, with an accelerator's shared calls. Keep
`host_budget` at 0.9 or below there, since more cannot be spent.

### Lanes that share cores

Two hosts of four lanes with `--real-cpu`, held to two cores by `taskset`, can score 667 baselines a second at most.

| offered a second | 650 | 1,300 | 2,600 |
| --- | --- | --- | --- |
| answered | 606, 614 | 597, 612 | 612 |

The rest are refused as `OVERLOADED`. Below overload such hosts waste about 15% of their time on depth that they then cut, so give each
lane a core if you can.

## The store

On six one-core AMD EPYC virtual machines, at commit 891fcd4: five members in four sites and one writer, with emulated round trips
of 25 to 135 ms. The writer is `tariff-store-load --bytes 100000 --pause-ms 20`, in the leader's site. Power cuts dropped all unflushed
writes, and none of 1,391 acknowledged versions was lost.

| event | result |
| --- | --- |
| a write, at the median and the 90th percentile | 48 ms, 67 ms |
| power cut of two followers | no pause; one write took 1.2 s as they rejoined |
| power cut of three members | first write 3.0 s after they restart |
| power cut of all, twice | first write 2.0 s and 2.1 s after they restart |

On one busy 32-core AMD EPYC machine. The 36 changes are from commit caf3c3a. The rest were recorded by commit 3d68dda,
when etcd had four threads and twice the heap that it used.

| what | result | command |
| --- | --- | --- |
| five new members, until all are ready (30 starts) | 0.7 to 1.3 s | `tariff store run --new` |
| a write of 100 KB to three members, median and 99th percentile | 5.5 ms, 19 ms | `tariff-store-load --pause-ms 0 --seconds 75` |
| a member after those 11,495 writes | 75 MB of database, 500 MB of disk, 1.3 GB of memory in etcd and 33 MB in the guard | the same |
| an operator's change each second, with emulated round trips of 25 to 135 ms (two runs) | acknowledged in 0.04 to 0.7 s, by where the leader is | `tariff lab run bench/store/faults.toml` |
| those made 50 ms after one region's members are paused (36 changes) | all within 2 s | the same fleet, with each region paused in turn |
| those held up while there was no quorum | within 6.2 s of the fault's end | the same |

### A majority restarts on a busy machine

Three of five members restart, while the whole fleet shares three cores. This prints the seconds from then until a change is acknowledged:

    taskset -c 0-2 tariff lab run bench/store/busy_restart.toml --real-cpu --out run
    awk -F, 'NR == 2 { print $3 / 1e6 - 16 }' run/changes.csv

On a shared AMD EPYC virtual machine, with no time stolen, and emulated round trips of 25 to 135 ms:

| hosts | seconds |
| --- | --- |
| 12 that burn their lane time | 3.4, 4.1, 5.2 |
| 84 emulated ones that fill the cores (`--hosts 7 --traffic 17.5`, without `--real-cpu`) | 3.9, 4.1 |
| 156, which is more than the cores can serve (`--hosts 13 --traffic 33`) | 6.6, 7.4 |

`ctest -L store_test` runs the store's tests, on real members.

## The planner

`build/bin/tariff-bench --benchmark_filter='Plan/|Route|RecordDemand'`, on one core of a shared AMD EPYC virtual
machine. Each figure is the median of three runs, at commit 8247824.

| what | time |
| --- | --- |
| a plan for 100 hosts in 4 cells | 9 ms |
| a plan for 30,000 hosts in 300 cells | 17 ms |
| a gateway's choice of segment and region | 132 ns |
| a matcher's record of one request | 16 ns |

## Learning

Share of optimum on real processes with emulated lanes: `tariff lab run scenarios/NAME.toml --seed N`, then `tariff lab check`. Each is three
seeds on an 8-core virtual machine, of which at most 5% was stolen. No request was refused or late.

| scenario | share |
| --- | --- |
| `cold_start`: no value model; a minute of late, noisy outcomes for a fifth of the answers; a region dies | 0.981 to 0.985 |
| `noisy_model`: the same outcomes; a model that errs on each request, and later about one scorer | 0.984 to 0.986 |
| `steady`: an exact model | 0.9957 to 0.9962 |
| `steady` with `--allocator no-learning` | 0.9953 to 0.9962 |

NDCG@10 of real models, given no estimates and no qualities: `examples/movielens/run FOLDER --no-qualities --learn SECONDS --rates 400 800 1600`.
Outcomes come from other requests of the same viewers, and the rates follow each other in one fleet. Each is three runs on three cores of a busy machine, with under 0.1% stolen.

| requests a second | seconds of outcomes | learned | the best pin | learned over that, run by run |
| --- | --- | --- | --- | --- |
| 400 | 120 | 0.369 to 0.373 | 0.365 | +1.0% to +2.4% |
| 400 | 30 | 0.362 to 0.368 | 0.361 to 0.365 | -0.9% to +1.8% |
| 800 | 30 more | 0.348 to 0.363 | 0.324 to 0.340 | +6.7% to +7.2% |
| 1,600 | 30 more | 0.327 to 0.340 | 0.311 to 0.326 | +4.2% to +5.5% |

On a paper market with no queues, after 60,000 outcomes: `tariff-bench --benchmark_filter='ColdStart|LargestEstimate'`, on one core of an AMD EPYC.

| features | depths | share, from 0.90 | one round of fitting | the process's peak memory | the model |
| --- | --- | --- | --- | --- | --- |
| 3 | 25 | 0.992 | 0.1 s | 49 MB | 1.4 KB |
| 1,024, all but three useless | 64 | 0.984 | 1.3 s | 277 MB | 3 KB |

Applying the largest model that there can be takes 0.7 µs. Rounds take at most a third of one of the planner's cores.

## Random faults

`RandomFaults.*` is a quick set of seeds. For more:

    tariff lab simulate scenarios/fleets --seeds 30001..30480 --no-scoring

In those 480 simulated runs at 18823db, with stalls and squeezes among the faults, no response was late or lost, no change was lost, no version
fell and no second passed 1.05 of a budget. **63 of them, one in 8, fail the checker**: 62 for what they refused or did meanwhile, and one
for 12 answers on an old version. Of 28 million requests, 3% were refused:

| cause | refused | seconds of outage | runs over that cause's limit |
| --- | --- | --- | --- |
| the faults left no way to a host | 443,622 | 285 | |
| too little processor time | 363,412 | 205 | 17 |
| overload, whole or brief | 12,748 | 6.5 | 2 |
| packet loss | 10,351 | 7.8 | 7 |
| the second after a fault | 4,598 | 7.6 | 29 |
| none | 3,349 | 8.1 | 27 |

Six runs did optional work while they refused, and five named a hard limit far below it. The
[journal](checker.md#seeds-that-fail-the-stricter-checker) has the seeds.

## The stand-ins

`src/fennel` uses the same interfaces as your own ranker. `tariff-host --ranker fennel` ranks for real and then holds the
lane for as long as the hardware of `--speed` would take. With `--real-cpu`, lanes are threads that burn that much
processor time. `--world FILE`, read again on SIGHUP, slows a host or biases a gateway's model without telling the
allocator. `tariff lab fit > src/fennel/quality_table.inc` fits the value model again.

`tariff lab run scenarios/real_cpu.toml --seed N --out DIR` plays eight hosts through a pause, a slowdown, a budget cut
and a crash. On a 32-core AMD EPYC virtual machine that was busy with other work, for seeds 41 to 43 at commit 69fa39c,
no answer was late or refused and no promise broken:

| lanes | share of optimum | worst 3 s | compute wasted | a host's peak over its budget |
| --- | --- | --- | --- | --- |
| emulated | 0.964 to 0.972 | 0.910 to 0.917 | 1.0% to 1.1% | 1.044 |
| `--real-cpu` | 0.959 to 0.962 | 0.904 to 0.914 | 1.5% to 1.6% | 1.039 |

| what | time | command (commit 3b192c4, one core of a busy AMD EPYC with AVX-512) |
| --- | --- | --- |
| the baseline ranking | 0.4 µs | `build/bin/tariff-bench --benchmark_filter='Fennel\|Ledger'` |
| the deepest ranking | 5.5 µs | the same |
| an estimate of 25 depths | 34 ns | the same |
| a ledger record | 100 ns of CPU | the same |

## The checker

In processor time, from one run of commit a184000 on a shared 32-core AMD EPYC virtual machine:

| what | time | command |
| --- | --- | --- |
| a run of 200,000 requests, from files | 4.4 s, or 2.2 s of waiting on 3 cores | `time tariff lab check scenarios/steady.toml DIR` |
| one of 100 machines at full size: 2.25 million made-up requests, and a summary of 373 kB | 3.2 s | `tariff-bench --benchmark_filter=Hundred` |
| merging and judging 100 such summaries | 17 s | the same |

## The simulator

    tariff lab simulate scenarios/fennel.toml --gateways 4000 --duration 3 --no-scoring --threads 32

A second of the full fleet (30,000 hosts, 4,000 gateways, 1.5 million requests) took 6.8, 7.2 and 10.5 s on the clock,
in three runs of commit caf3c3a on a 32-core AMD EPYC virtual machine. That machine shares its processors with others. A second of
`steady.toml` takes 0.1 to 0.2 s on one core. Threads pay only in large fleets, and only on cores that are free.

## MovieLens, each pinned depth

`examples/movielens/run`, one run on three cores with under 0.1% stolen: NDCG@10, and a request's milliseconds of lane time. Costs fall as load rises,
because more requests share each call. With `--rates 260 320 500 620 1100`, Tariff led the best pin by -0.0005, 0.0007, -0.0001, 0.0010 and 0.0007.

| allocator | 200 a second | 400 | 800 | 1,600 |
| --- | --- | --- | --- | --- |
| Tariff | 0.3728 (4.35) | 0.3711 (2.51) | 0.3456 (1.26) | 0.3304 (0.61) |
| pin `dot` | 0.2594 (0.28) | 0.2606 (0.39) | 0.2586 (0.25) | 0.2597 (0.14) |
| pin `s40` | 0.2692 (0.80) | 0.2710 (1.07) | 0.2691 (0.82) | 0.2702 (0.38) |
| pin `s200` | 0.2678 (0.96) | 0.2697 (1.01) | 0.2677 (0.73) | 0.2688 (0.48) |
| pin `s40_l20` | 0.3315 (2.31) | 0.3325 (1.85) | 0.3314 (1.23) | 0.3090 (0.62) |
| pin `s200_l60` | 0.3651 (2.46) | 0.3648 (2.36) | 0.3159 (1.29) | 0.2848 (0.63) |
| pin `s200_l200` | 0.3728 (4.44) | 0.3391 (2.60) | 0.3174 (1.30) | 0.2855 (0.64) |

## Ten times Fennel, at 0.2.0

Simulated, through three cuts and a region's loss, with a fiftieth of the traffic for each host. The second command takes 14 minutes on five cores, and 8 GB.

    tariff lab simulate scenarios/tenfold.toml --seed 4711 --no-scoring --control --check --hosts 0.1 --traffic 0.1 --gateways 152
    tariff lab simulate scenarios/tenfold.toml --seed 4711 --no-scoring --control --check

| | 30,000 hosts | 300,000 |
| --- | --- | --- |
| refused, late or lost; promises broken | none | none |
| from a change's submission to the last host | 0.38 s | 0.32 s |
| the largest record, of the store's 1 MiB | 130 KB | 55 KB, packed |
| versions in the 12 s | 48 | 21 |
| control traffic of a gateway; of a matcher, MB a second | 2.3; 0.75 | 0.79; 0.29 |
| cores of the busiest coordinator; of the busiest relay | 0.33 | 0.88; 0.18 |
| a caller's links, to four regions | 32 | 32 |

Cores are the real time of the node's code, on a busy machine, plus the simulator's charge for its sockets.

## Random faults, at 0.2.0

    tariff lab simulate scenarios/fleets --seeds 70001..71000 --no-scoring

In those 1,000 simulated runs, no response was late or lost, no change was lost, no version fell and no second passed 1.05 of a budget.
Of 58.9 million requests, 1.6 million were refused: 53% of them with no way to a host, and 44% under stalls or squeezes.
**95 runs fail the checker**, some by several [rules](../src/lab/check/README.md#promises):

| broken rule | runs |
| --- | --- |
| `refused_by_worst_fault` | 56 |
| `refused_without_cause` | 32 |
| `refused_by_worst_loss` | 12 |
| `refused_by_worst_pressure` | 8 |
| `optional_share_while_refusing` | 8 |
| `hard_limit_falsely_named` | 6 |
| `refused_in_brief_overload` | 3 |
| `goodput` | 2 |
| `spend_peak_over_10s`: 1.014 in seed 70991, where the limit is 1.01 | 1 |

The journal sorts such refusals [by cause](causes-of-refusals.md). This command plays the same faults on release 0.1.0 too, with free processors and one checker:

    tools/compare-seeds 60001 61000 --old PROGRAM

| 1,000 seeds, 59 million requests | 0.2.0 | 0.1.0 |
| --- | --- | --- |
| refusals outside overload and outage | 43,153 | 28,313 |
| seeds that break a rule about refusals | 55 | 57 |
| wrong, late or lost results | none | none |
