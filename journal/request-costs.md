# What an open request costs

## The problem

One core of a gateway carried 130 thousand requests a second from the library, at 5 µs each, and 70 thousand by unary gRPC, at 13. A bare relay with TLS
takes 0.7 µs. At twice its limit a gateway served 72% of that limit from the library, and 27% by unary calls.

All runs below are of `bench/forwarding/ceiling.py`, on 12 cores of a shared 32-core EPYC virtual machine whose other cores were compiling. There the old build
took 8 to 10 µs, not 5, and the same build varies by a third from minute to minute. So only neighbouring runs compare. Near the limit an open loop measures the
overload and not the request, so costs are from a closed loop (`--in-flight`).

## Where the time went

Callgrind counts about 8,500 instructions a request in the gateway, TLS aside:

| part | instructions |
| --- | --- |
| parsing the request and the reply | 2,250 |
| serializing the work and the response | 1,400 |
| freeing messages | 1,000 |
| the estimate | 1,550 |
| choosing a region and a cell | 1,050 |

That is 2 to 3 µs. The rest was memory. On this machine a pointer chase takes 10 to 20 ns within 1 MiB and 150 to 250 ns beyond, so whatever has left a core's own
cache costs as much as DRAM. Thousands of requests are open, each with 1.3 KB in eight allocations, an entry in two heaps and one in two maps. About
a third of the samples were in functions that do little but make the first load from one of those.

## What was built

The wire format is unchanged, so nodes of 0.3.0 and new ones work together.

1. **Timers in pages.** Ids are consecutive, so 32 requests' timers lie side by side, and only pages are in the heap, each by a lower bound. Cancelling is one store.
   A timing wheel would unlink through cold neighbours, and would round times. Pages fire in just the old order.
2. **No map by tag.** A stream lists its calls, and indexes them only when a cancel comes. Requests of up to 512 bytes all count alike against `--memory-mb`.
3. **Links say which replies are coming.** They read the ids of the next 24 frames, and the role fetches those requests in four passes, one for each level of pointers.
4. **Spare messages.** Work, requests and answers are cleared and kept, with the room in their lists.
5. **Unary calls** set no timer if their message comes in the same read, have no link clock, and are hashed by their consecutive ids.
6. **A record is sealed as it fills,** and a turn's output no longer grows by doubling.

| gateway, µs a request | before | 1 and 2 | and 3, for a whole record at once | and 3 by 24 frames, 4, and most of 5 | all |
| --- | --- | --- | --- | --- | --- |
| library, three fleets side by side | 10.4, 8.3 | 8.8, 9.2 | 7.6, 6.1 | | |
| unary, the same | 20.1, 19.4 | 16.8, 16.0 | 15.9, 15.5 | | |
| library, in turn | 8.6, 8.0 | | | 6.5, 5.8 | |
| unary, in turn | 20.5, 18.7 | | | 15.0, 12.7 | |
| library, side by side at 40 thousand a second | 9.8, 8.3, 9.3, 7.5 | | | | 6.0, 5.8, 5.7, 5.3 |

Changes 4 to 6 were not measured apart. The profile is now flat: no function of ours has 3%.

A gateway also sampled every answer for the learner for some seconds after a jump from idle, which took 8% of its time just then. It now samples 4,000 a second at most.

## Each way in

One run each, the new build a few minutes before the old. The gateway's µs a request, before and after; for the proxy, the proxy's own.

| payload | library | plain stream | unary | proxy |
| --- | --- | --- | --- | --- |
| none | 10.3, 5.3 | 11.7, 6.7 | 17.6, 13.0 | 14.9, 11.7 |
| 2 KiB | 14.4, 9.7 | 14.4, 12.9 | 24.9, 20.6 | 18.8, 16.5 |
| 32 KiB | 81, 57 | 74, 61 | 110, 94 | 88, 79 |
| 96 KiB | 236, 198 | 183, 172 | 203, 224 | 154, 182 |

At 32 KiB the gateway is 42% kernel and 28% OpenSSL, so little is left to gain there. The worst gap was not time but refusals: a plain stream with a short
standing queue [was shed](bugs/a-short-standing-queue-passed-for-a-long-one.md).

## Past the limit

**The library.** At 315 thousand a second, about twice the limit, the gateway was full of requests that it could only refuse. It was ejected for being behind, requests waited
in the library until it had caught up, and then all came at once, stale. Since the wait was in the library, the gateway saw too little delay to shed.

| the library | answers a second, thousands |
| --- | --- |
| before | 81, 119, 134, 69 |
| bounds its backlog while the gateway sheds | 115, 97, 73; 14 were late in the first |
| and refuses what has waited for such a gateway | 64, 50, 120 |
| and takes a gateway that is ejected while it goes on reading for overloaded too: **chosen** | 195, 176, 165 |

One whole search of the final build, which also batches by load, found a limit of 164 thousand a second. It answered 188 thousand at 1.25 times that and 175 at twice,
none late. At 70% the median was 6 ms and the p99 25.

The bound is by Little's law: unread requests over the rate at which they are read. It is steeper than the gateway's own rule, which would refuse half only at a delay of 0.7
deadlines. It does not hold a backlog below a quarter of the time, because a delay that the backlog did not cause would then refuse requests for nothing.

**Unary calls miss the target, and must.** Refusing one takes about 7 µs of the 13 that serving it does: libnghttp2, the kernel and TLS are nearly half of the profile.
With that ratio a core is full of refusals at about twice its limit. At 91 thousand a second the gateway answered 36 to 63 thousand, and at 132 thousand 0 to 49; in three
runs of four there, a third or more of the calls timed out, as they did in one profiled run at 81 thousand. Skipping the estimate for a call that is shed did not show above the noise.
One search of the final build found a limit of 61 thousand, with all answered at 77 and 30 thousand answered at 124. HAProxy's limit in that run was 14.5 thousand.
Only a caller that keeps requests back can do better. A lower limit on concurrent streams would queue calls in the client, where they age unseen and are then answered late.

## Not built

- **Fixed frames.** A codec of our own would save about 3,500 instructions of 8,500. But every new field would be written twice, and a fleet would need both formats during an upgrade.
- **Answers that pass unread.** Items are a tenth of the instructions with ten of them, and would be most with hundreds. The gateway would still have to check the bytes, since one
  malformed response ends a caller's whole stream. It is the next thing to try for long answers.
- **Holding a request as bytes.** It halves the cold memory, but costs a second serialization, and a matcher reads the work again at the answer.
- **A gateway on many cores.** Each thread would run a whole role, with its own loop, links and share of `--memory-mb`, and one thread would deal out accepted sockets. Coordinators already
  merge gateways by number, so the threads can share one. Four things remain. A `ValueModel` is promised one thread, so it needs a factory. Reports and metrics go by name, and must
  be summed in the process. A library opens one connection to a gateway, so a pulse must tell it how many to open. And threads must start only under load, since each has links that beat.
  It was [built later](gateway-threads.md).

## Wrong guesses

- **Allocation is the cost.** Twenty warm allocations are about 1,100 instructions. It was the first touch of each that cost.
- **The allocator can be tuned.** Huge pages (8.2, 7.4 µs) and thread caches of 2,048 (7.2, 7.6) were no better than neither (7.1, 6.4). jemalloc in a host gave 15 to 18 µs against 17 to 20, within the noise.
- **Fetch a whole record's requests at once.** A record holds more replies than the 128 that were looked at, and the profile still showed the misses.
- **The gateway knows when it is overloaded.** Two designs waited for it to say so.
