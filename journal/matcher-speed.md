# What a request costs a matcher

## The problem

A million requests a second on one machine leaves a matcher 2.5 µs for each, its transport included. It took 11 to 16 µs in `one_machine`.
The move to [fixed frames](fixed-frames.md) took protobuf off its path, and left 12,000 instructions a request in the role itself. No function had a tenth of them.

Every change below leaves simulated runs the same to the bit. Nine scenarios were compared after each step. Nine more, with stalls, overload, churn and two rivals, were compared after the first three.

## How it was measured

`MatcherRequest` in `tariff-bench` drives one real matcher with played gateways and hosts, at 320,000 requests a second, with 1,900 in flight and 25 depths. Its hosts state a fixed backlog. Instructions and calls of `malloc` come from callgrind:

```sh
valgrind --tool=callgrind --toggle-collect='*MeshRole::OnFrame*' --toggle-collect='*MeshRole::OnWake*' \
  --toggle-collect='*MeshRole::NextWake*' --toggle-collect='*Matcher::Expect*' \
  tariff-bench --benchmark_filter=MatcherRequest/4/80/0 --benchmark_min_time=6
```

Divide by the calls of `OnPeerWork`. One region of `one_machine`, simulated under callgrind, gave the same counts for the matcher's dearest functions to within a tenth, apart from those that run for each of its 1.3 replies a request.
All times are from a machine that had more runnable threads than cores.

## What each change gained

With four hosts, built by clang 16 unless it says otherwise. Each figure is the difference between two neighbouring builds.

| change | instructions saved |
| --- | --- |
| Costs, worths, checks and the search for the best depth take four depths at a time. The baseline's cost alone no longer takes the whole table. | 1,410 |
| A request's product, host and gateway are looked up once (`economy/last_found.h`), not by a dozen hash lookups. Its product's name is not hashed again. A host's unread work lies in a vector. | 1,090 |
| A first attempt goes straight to the market. `Match` is plain data, with no shared pointer. Warm hosts, laggards, trials and crowds cost one inlined branch each. | 730 |
| The search takes one pass, with AVX2 where the processor has it (gcc 12) | 360 |
| A block of costs stays in registers, and calls that cost nothing are skipped (gcc 12) | 100 |
| A reply may leave out its host's load, if hosts state it once a write | 590 |

| instructions a request | on frames | now |
| --- | --- | --- |
| 4 hosts, a load in each reply | 12,080 | 8,290 |
| 4 hosts, a load in each write | 11,520 | 7,710; 7,580 by gcc |
| 100 hosts | 12,920 | 9,210 |
| 100 hosts at 8,000 requests a second, with their pulses and beats | 16,610 | 12,550 |

About 150 of each gain is the benchmark's own: it at first gave all requests one cost, and changed gateway at each. About 200 came from a quicker lookup of the only product and count of latencies, which all roles share.
In three alternating runs the first row took 2.84 to 2.89 µs before and 2.00 to 2.04 after, with the played nodes' work.

A plain request allocates nothing. What remains is in beats, reports and sampled decisions. A sublease, a handoff's terms and the pools without their laggards now reuse their memory, which the benchmark does not measure.

**Subnormal numbers.** Three sums fade at each request: a host's faults, a queue's overflows and the shortage of cores. After one such event each sank to a subnormal number, and rounding kept it there.
Multiplying that took 65 ns against 4.5 in a loop of its own. No count of instructions shows it, nor does a run without faults. `matcher/fading.h` sets them to zero.

## A reply without a load

The last load stands, and so do the charges for work sent since. Such a reply still shows that the host is there, and how much it has read. The host's health is worked out again only if it is out of use or its ranker fails.
Only a load names the host's layout, so without one a warm answer counts if its depth's name matches its number.
In the benchmark, a load in the last reply of each write gives each host exactly the requests that a load in every reply does.

## Real processes

One region of two hosts at 42,000 requests a second, in turn with the build before frames. The new build also has the new transport, gateway and host, but has a load in each reply.

| run | before: µs | refused | now: µs | refused |
| --- | --- | --- | --- | --- |
| 1 | 8.1 | 29% | 6.9 | 3% |
| 2 | 10.4 | 12% | 7.6 | 10% |
| 3 | 11.1 | 18% | 9.5 | 7% |

Up to 14% of the machine was stolen, and requests that the gateway refused count in the divisor. So these show little, and **the goal of 2.5 µs is not shown to be met.**
In a fourth run, of 9.6 µs, the matcher's own code had 27% of the samples, the kernel 13%, TLS 13%, the shared failover 12%, the codec 12%, and studies with their allocations about 10%. The bid has since taken over the two fields that gave every request a study.

## The roofline, and what is left

A match needs 25 costs, two hosts' charges for each, a row of demand and one copy of the work. That is about 1,500 instructions, or 0.3 µs at two a cycle and 2.5 GHz. The first row divides roughly so:

| part | instructions | what would cut it |
| --- | --- | --- |
| failover, timers and link clocks | 2,100 | Timers by page, and clocks once a read |
| the market | 1,950 | Eight depths at a time. A busy matcher asks two hosts: the least busy, and the one whose write it could share. |
| orders, queues and announcements | 1,900 | Announcing once a turn, which changes the course of runs |
| books: demand, needs and counts | 1,050 | Sampling them, which changes it too |
| hosts' loads and charges | 900 | A load once a write |
| keeping the work | 450 | Keeping its bytes, if the link lent them |

An order takes 1,488 bytes, of which the work has 872. On real processes, making one and fetching it for its reply took 8% of all samples. They are few instructions, so that is probably cache misses.

## Wrong guesses, and what was not built

- We expected the two hosts that a busy matcher asks to be one, and made that case free. They differ for four requests in five: the host that shares a write keeps winning, so the least busy one is seldom written to.
- A search for the least busy host without branches took 150 instructions for 4 hosts against 300, but 830 for 100 (by gcc) against 750. It is used for up to 32.
- A tournament tree would save an estimated 600 instructions with 100 hosts in a pool. Every change of a host would have to update it, and every copy of the pools to drop it. Pools of that size serve slow hosts, whose requests cost a matcher mostly system calls.
- Two vectors to a block of costs took 370 instructions, and four took 240.
