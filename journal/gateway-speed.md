# What a request costs the gateway

A gateway took about 17 µs for a request of `one_machine`. A million a second on 32 cores leaves it 3.5, with its links.
This entry is about the role alone. The links are in [fixed frames](fixed-frames.md).

**The role now takes 1.9 µs in its benchmark, and the goal is not met.** No change here alters a decision: the benchmark's digest and nine simulated runs stayed the same.
All times are from a machine with more runnable threads than cores, so the counts are the better guide.

## The benchmark

`bench/gateway_role` plays two callers, twelve matchers and a coordinator around one gateway. It sends 160,000 requests a second in turns of 250 µs, and answers after 12 ms, so 1,900 are in flight.
A quarter get a baseline first, and half a percent explore. The counts are callgrind's, with a 32 KB instruction cache. They include 290 instructions of the benchmark's own.

| after | instructions | instruction-cache misses | allocations | µs, one run |
| --- | --- | --- | --- | --- |
| the move to frames | 13,480 | 509 | 1.09 | 3.2 |
| `model` and `propensity` in the bid; no hashing for the only product | 12,470 | 478 | 0.10 | 2.8 |
| the estimate's plain path | 10,690 | 356 | 0.10 | 2.3 |
| the segment by vectors; only the own region's shares are searched | 10,470 | 359 | 0.10 | 2.2 |
| the stream and the account at hand; the cell map keeps its sums | 9,180 | 203 | 0.10 | 2.0 |
| latency buckets by vectors, and fewer loops that copy. 200 of this is the matcher's faster `Catalog::Costs` | 8,880 | 198 | 0.10 | 2.0 |

The allocations that remain are for the requests that are sampled or explore, and for heartbeats and reports.

| µs, three runs each in turn | after the move | now |
| --- | --- | --- |
| the library's calls | 2.8 to 3.0 | 1.8 to 2.0 |
| plain calls | 2.8 to 3.2 | 1.9 to 2.0 |
| payloads of 2 KB | 3.5 to 4.1 | 2.0 to 2.4 |
| payloads of 100 KB | 6.9 to 7.2 | 1.9 to 2.1 |
| 1,000 requests a second | 3.7 to 4.1 | 2.5 to 2.7 |

## What gained

- **The study was not rare.** The frames' design took it for a tail that few requests have. But while a product explores, every request stated its propensity there, and under a learned model it named that model.
  So each hop allocated, parsed and wrote a protocol buffer for each request. Both are now fields of the bid. Only a profile of real processes showed this, since a benchmark has no learner unless it plays one.
- **Exploring summed its shares for each request,** twice, and then searched for the answer's depth by name. `Guide` keeps the sums, and the reply's depth is tried first.
- **A value model takes a `RankRequest`,** so the gateway fills one. It now overwrites one message, and copies no payload for a model whose `ReadsPayload` is false. A model that says nothing still pays for that copy, about 4 µs for 100 KB.
- **The path did not fit the instruction cache.** It ran through about 32 KB of code for each request. Refusals, searches, holdouts and errors are now functions of their own. With all the changes, the misses fell by 61% and the instructions by 34%.

## What did not

- Lists in `absl::InlinedVector` cost 40 to 80 instructions to resize or assign. Making the estimator's scratch lists of that type, to copy them whole, was slower than plain arrays.
- Writing `SegmentOf` with vectors took it only from 490 to 390. Without AVX2, 25 depths are seven vectors, and it makes two passes.
- Keeping the work encoded, to make an open request smaller, was not built. In the profile, measuring and writing a frame cost about as much as that would save.

## Real processes

One region of `one_machine` with two hosts, for 6 s with the start included. The old build is ca5330c5, and the new one also has frames on its links. Gateways' µs a request, in turn:

| requests a second | payload | old | new |
| --- | --- | --- | --- |
| 40,000 | | 16.4, 15.3, 14.4 | 12.5, 11.4, 11.9 |
| 40,000, on a busier machine; refusals were not counted | | 7.7, 12.5, 11.6 | 9.4, 11.7, 8.0 |
| 10,000 | 2 KB | 35, 38, 33 | 32, 30, 26 |
| 500 | 100 KB | 487, 579, 588 | 558, 536, 573 |
| 500 | | 323, 322, 331 | 299, 305, 317 |

At such rates most of that is for wake-ups and writes. In a profile at 40,000, the kernel had 18%, TLS 12%, and Tariff's own code 53%, which includes the links and the codec.
Making, fetching and dropping open requests had 8 to 10%, probably for cache misses, since each is about 20 cache lines. A trial that fetched the pool's next block ahead took that to 5 to 7% in three pairs of runs.

## The roofline, and what is left

| part | instructions now | an estimate of the least |
| --- | --- | --- |
| the dispatcher, the table of requests and the links' clocks | 3,090 | 600, with timers kept by link |
| opening, admission, counts and responding, for 1.25 replies | 2,060 | 700 |
| choosing the region and the matcher, and sending | 1,230 | 400 |
| checking and estimating | 1,060 | 400 |
| the segment | 640 | 300, with AVX2 |
| Fennel's value model | 500 | 500 |
| **all** | **8,580** | **2,900, or about 0.6 µs** |

Outside the dispatcher no function has 5%. The next steps, by what they may gain:

1. Timers by link. Each request now works out when it would time out, be hedged and be probed, and most never are.
2. A smaller open request. Over half of it is a `frame::Work`, whose terms a gateway never uses.
3. One verdict a read on each matcher's room and lag. They change only with a message, and are worked out three times a request.
