# What the library, a link and the dispatcher cost

## The problem

A million requests a second on 32 cores leaves the caller's process 2 µs a request, and it took 5. The routers shared much of its code: the codec, the links and the dispatcher.

**The caller now takes 2.5 to 2.8 µs, and one thread sends 252,000 a second. The goal of 2 is not met, and a write costs what it did.** No change here alters a simulated run.

## How it was measured

`bench/transport` runs both ends of one connection in one thread, with mutual TLS. `--library` puts the real library against a gateway's front. Its caches are warm and it wakes nobody, so it is a lower bound.
Instructions are from callgrind, as the difference between 100 and 1,100 rounds. Valgrind 3.19 needs a stand-in for `epoll_pwait2`, and a program without debugging information.

The real processes are one region of `one_machine` at 252,000 a second, with six hosts in two cells, for 5 s with the start included. They had ten cores of a Xeon virtual machine whose other cores were full.
Builds are by clang 16 unless it says otherwise. *Before* is d68cad32.

## What each change gained

Instructions for a request and its answer, at both ends, with 100 in a write. Each change has functions of its own, so these are sums by function.

| change | link between nodes | library and front |
| --- | --- | --- |
| The codec skips empty sections, checks names a word at a time, and keeps its faults out of its passes. Clang inlines it, as GCC already did. | 2,760 to 1,340 | 2,070 to 880 |
| A caller may reuse its `RankRequest`, and the response's texts are overwritten in place | | 1,650 to 530 in protobuf; 290 to 160 in the allocator |
| A first attempt skips the rules for resends. Its timers take one pass, and pages lie in a ring. | | 1,730 to 890 |
| The library keeps a fallback only for a request that has one, and remembers its gateway | | 1,530 to 1,050 |
| Links are cached by id, whole frames have a loop of their own, and rare paths are out of line | 980 to 700 | 620 to 340 |
| HTTP/2 and the gRPC call: not gained | | 870 to 840 |
| **all, without TLS and copies** | **3,890 to 2,180** | **8,910 to 4,840** |

The first row is partly clang's alone: GCC's codec before was not counted. By GCC, the gateway's role fell by 13% with the first form of the third row.

| µs a round of two writes, three runs in turn | 1 request | 16 | 64 |
| --- | --- | --- | --- |
| link, before | 12.7–14.9 | 25–30 | 69–78 |
| link, after | 13.2–14.0 | 21–28 | 51–62 |
| library, before | 16.5–20.4 | 39–44 | 105–142 |
| library, after | 16.4–17.2 | 30–31 | 68–73 |

**GCC had dropped every prefetch of a request.** It takes a function that only prefetches for one without effect, and removes the calls. So the shipped programs never had the gains that clang's builds measured.
No count of instructions shows that: it showed as a GCC build whose caller was a quarter slower than clang's. An empty `asm volatile` keeps them.
In four pairs of runs the caller fell from 3.4–3.9 µs to 2.9–3.5, and gateways with matchers from 10.4–12.0 to 9.9–11.6. Each pair gained.

## Real processes

| µs a request, three runs | senders | caller | gateways | matchers | refused, % |
| --- | --- | --- | --- | --- | --- |
| before | 3 | 4.7–5.1 | 6.2–6.9 | 5.9–6.3 | 2.9–4.0 |
| after, but for the single pass and the links' rare paths | 3 | 3.2–3.9 | 4.6–5.6 | 5.3–5.7 | 0.7–3.9 |
| the same, with [faster hosts](host-speed.md) | 1 | 2.5–2.8 | 5.8–6.4 | 5.8–6.0 | 0.7–2.6 |
| all, with the path built by GCC; run later | 1 | 2.5–2.7 | 5.6–6.1 | 5.6–5.9 | 0.6–1.4 |

Much of the caller's gain is from having one sender, whose writes are fuller. We did not find why the routers lost most of their gain in the third row. Where we looked, most refusals were in a run's first second.

One profile each of the first row and the last, in µs. Sampling adds about a tenth.

| | caller: before | after | routers: before | after |
| --- | --- | --- | --- | --- |
| kernel | 0.80 | 0.41 | 1.91 | 2.15 |
| TLS | 0.53 | 0.28 | 1.70 | 1.79 |
| HTTP/2, links, loop and copies | 0.63 | 0.36 | 1.50 | 1.47 |
| codec | 0.36 | 0.11 | 1.69 | 0.91 |
| protobuf and allocation | 0.74 | 0.31 | 0.91 | 0.70 |
| dispatcher, table and clocks | 0.74 | 0.35 | 1.38 | 0.97 |
| reading the time | 0.28 | 0.20 | 0.25 | 0.31 |
| the role, and the rest | 0.65 | 0.53 | 3.39 | 4.22 |
| the lab's traffic and checks | 0.44 | 0.40 | | |

The lab's thread that writes the record takes about 1.2 µs a request besides, with what it does after the run. At a million a second that is most of a core.

## What must not get slower

`bench/forwarding`'s rig with one gateway, matcher and host, and `bench/http-cost`. Three runs in turn, in µs.

| case | gateway: before | after | library: before | after |
| --- | --- | --- | --- | --- |
| library | 4.8–5.6 | 4.2–5.3 | 3.5–3.9 | 2.7–3.4 |
| library, 2 KB | 10.6–12.4 | 10.0–11.9 | 9.9–11.3 | 8.9–10.4 |
| library, 100 KB | 232–251 | 224–228 | 178–200 | 194–198 |
| plain stream | 7.9–9.7 | 7.3–10.1 | | |
| unary | 12.9–15.8 | 11.9–16.4 | | |
| unary, 100 KB | 256–271 | 246–260 | | |
| HTTP, 200 bytes | 21.7–23.3 | 21.0–23.2 | | |
| HTTP, 200 KB | 484–508 | 475–482 | | |

At 100 KB the library at first went from 176–192 to 216–238, for page faults: glibc trims its heap more or less often by where the long-lived blocks lie. It now sends a large payload from where it lies, which saves one allocation and copy.

## The cost of a write

A warm write and its read take 6.5 to 11 µs, by how busy the machine is. The kernel has 40%, OpenSSL with its allocations 36%, reading the time 5%, and our code 12%.
They make three system calls, and none finds nothing. A gateway makes two more for its callers' rank. `TCP_INFO` is read once in 50 ms, and bare acknowledgements are under 1% of a fleet's time.

OpenSSL 3.0 takes 6,000 to 7,700 instructions to open or seal a small record, of which the cipher has about a fifth. Only [a record layer of our own](tls-records.md) would remove that, and the case against it stands.
So the way to cheaper writes is still fewer of them.

## What did not gain

| tried | instructions | time |
| --- | --- | --- |
| Link-time optimisation, by GCC 12 | 0 to 2% fewer in three benchmarks | with `-O3`: gateways 5.6–6.6 µs against 6.7–7.0, but 6.3–6.7 against 6.2–6.7 at half the rate; callers and matchers the same |
| `-O3` for the path's 56 files | 13% fewer in the gateway's role, and under 1% in the transport | no change in six runs of real processes |
| Keeping OpenSSL's buffers, for 34 KB a link | 5% fewer a write | within the noise |
| Its read-ahead too | 1% more than that | within the noise |

Neither build option is used. Link-time optimisation added 20 s to linking a benchmark. It would also need objects of both kinds, since users link the installed libraries with other compilers.
Those trials were built without the prefetches.

Not built:

- **Clocks and lag once a read.** It would save about 130 instructions a reply, and change the course of every run.
- **One reading of the time for several requests.** The library reads it once for each, and the lab's sender once more to time the answer. Sharing either could hide a stall.
- **Another way to zero structs.** GCC's `rep stos` and `rep movs` are 1.5% of the caller and 1.1% of the routers.

## Wrong guesses

- **That instructions were the cost.** Halving them took a quarter off the real caller. A request's block has left the cache by the time of its answer, and a thread that has slept starts cold.
- **That clang's build could stand in for GCC's.** Each had a large fault that the other lacked: the codec's inlining, and the prefetches.
