# What limits gateways and matchers

All runs had real processes on 12 cores of a shared 32-core EPYC virtual machine, whose other cores were compiling. Builds were Clang's. Runs are single unless several figures are given,
and scenarios were cut to 9 to 17 s, which ends them before their faults. One build varies by a fifth within minutes. The machine has no instruction counters.

## Where the time goes

These are `perf`'s samples of 48069e48, in percent, sorted into parts by library and symbol.

| | µs a request | kernel | TLS | HTTP/2 | protobuf | allocating, copying, fetching | deciding | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway, library, 101,000 a second | 5.9 | 14 | 7 | 2 | 24 | 17 | 12 | 24 |
| gateway, unary, 56,000 | 13.4 | 21 | 7 | 26 | 9 | 13 | 5 | 19 |
| the same at 175,000, of which it answered 23,000 | 5.7 | 11 | 7 | 40 | 8 | 13 | 2 | 19 |
| matcher, 4 hosts, 100,000 | 6 | 17 | 8 | | 26 | 14 | 15 | 19 |
| matcher, 20 hosts, 71,000 | 10.7 | 27 | 9 | | 17 | 12 | 16 | 18 |
| gateways of `bidder` | 89 | 29 | 14 | 5 | 13 | 16 | 5 | 18 |
| matchers of `bidder` | 64 | 39 | 14 | | 10 | 14 | 8 | 15 |

No function of ours has over about 2%. A gateway at 20 times HAProxy would have 3.3 µs. The kernel, TLS, HTTP/2 and protobuf alone take 2.8, and deciding 0.7.
At 7 times, a unary call would have 9.4 µs, of which those four take 8.4. At 14 times, a matcher would have 4.7, of which they take 3.1 with 4 hosts and 5.7 with 20.
So the three aims are missed, and would need other formats. Unary goodput in overload stays at [its limit](unary-overload.md#the-limit).

On `bidder` a gateway makes about 1,200 turns, 1,400 writes and 1,500 reads a second for 2,300 requests. At 6 µs a request, over nine tenths of its time is the cost of turns.
[Fewer turns cost share](ordinary-loads.md#the-limits-that-remain).

## More matchers did not stand in for threads

We had assumed that they would. But a region of under 32 hosts was one shard. With four cards at 100,000 requests a second, one matcher was 61% busy and three were idle.
These runs have eight cards and eight matchers, at 200,000 a second and 50 ms. The checker counted no answer as late.

| shards follow | share | refused, % | |
| --- | --- | --- | --- |
| the number of hosts | −0.24, −0.25, −0.40 | 24, 24, 29 | 0.81 and 3.2% in a faster spell |
| also their speed in the policy: **chosen** | 0.991, 0.962, 0.895 | 1.5, 0.9, 3.1 | in turn with the first row |
| the measured load, by the plan | 0.956 | 7.1 | refusals ended after about 5 s, with the split |

The last two builds also had other changes. The fleet and its callers then used over 9 of the 12 cores; we did not trace the refusals that are left.

The third design split a region at 60,000 requests a second for one matcher, and searched for a salt of the hash that dealt each class out evenly. It covers mixed classes and wrong speeds,
but acts only after a surge has begun. It is not in this release. The chosen rule acts from the start, but only with one class and one product, and leaves the shards' sizes to chance.

## Spells at one gateway: not kept

A caller with 400 to 10,000 requests a second stayed with one gateway for 500 ms, unless that fell behind. Replies then share writes, and the other gateways sleep.

| µs a request, in turn | gateways, before | with spells | all roles, before | with spells |
| --- | --- | --- | --- | --- |
| `bidder` | 74 | 50 | 248 | 214 |
| `many_sites` | 177, 193, 194 | 148, 136, 156 | 620, 637, 683 | 647, 587, 620 |

Shares were level, and each build refused about 110 in one run of `many_sites`. But twelve tests failed. In one a tenant got half of its share, in another a mild shortage refused 13%,
and a region's loss cost 16 answers. That is too much for a gain that meets neither aim.

## Each way in

The gateway's µs a request at a deadline of 50 ms, and for the proxy its own. Nothing was refused or late. Rankers behind gRPC were not timed by payload.

| payload | requests a second | library | plain stream | unary | proxy |
| --- | --- | --- | --- | --- | --- |
| none | 30,000 | 10.3 | 14.3 | 19.7 | 13.1 |
| 2 KiB | 20,000 | 17.7 | 22.9 | 26.5 | 21.0 |
| 32 KiB | 4,000 | 108 | 122 | 134 | 89 |
| 96 KiB | 1,500 | 271 | 290 | 267 | 208 |

The widest ratio is the unary call's without a payload, and it was not mended. At 102,000 a second from the library, with the gateway about 60% busy, the median was 6 ms and the p99 17 and 12.
The aim for that is 5 ms. The choice for baselines that wait for a fuller call is [with the due times](due-times.md#how-long-baselines-wait).
