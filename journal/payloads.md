# Payloads

## The problem

A payload crosses three TLS hops. A caller at 2,500 requests a second of 256 KiB got nothing in time. The target was a gateway and a matcher at half of
HAProxy's processor time, with 2 and 32 KiB, and at most 2 ms added. **It is missed**: [the table](figures-before-0.5.0.md#the-cost-of-a-request) has 0.52 to 0.71 at that latency.

## The roofline

`rank-roofline`, in µs for one hop, on the 8-core machine of all the runs below. Our 32-core machine is nearly twice as fast.

| payload | AES-128-GCM, both ways | a write and a read | one hop | two hops | half of HAProxy |
| --- | --- | --- | --- | --- | --- |
| 2 KiB | 2 | 9 | 12 | 23 | 75 |
| 32 KiB | 28 | 11 | 39 | 77 | 124 |
| 256 KiB | 213 | 51 | 264 | 527 | |

Tariff has two hops where HAProxy has one. At 32 KiB the payload's floor leaves 47 µs for all else, and all else takes about 60 at 6,400 requests a second.

## Why nothing was answered

Three causes, and none was the cipher.

- The stand-in ranker echoed the payload, in the baseline and in the final answer, so each request moved it three times. It now returns a hash. At 32 KiB and 6,400 requests a
  second, 0.1.0 answered next to nothing, at 1.3 times HAProxy's time. That gain is mostly the stand-in's, and not the routers'.
- A link got at most a megabyte a turn, and turns were 4 ms apart: 250 MB a second. A loop with input left, or a full socket, no longer naps.
- The client library ejects a gateway that is behind, and its requests wait. When the gateway had caught up they all left at once, passed 64 MiB and closed the link, again and
  again. Now nothing is added to 8 MiB of unsent bytes, and a request that has waited a quarter of its time is refused. With one gateway, answers a second went from about 0 to
  1,900 when 2,500 were asked, and were 1,800 when 4,000 were.

## Designs

Gateway and matcher together, through the client library, three alternating runs each. The machine's speed drifts by a fifth between runs, so each is also given over the
caller's own time, which no design touched.

| design | 32 KiB at 3,200 a second, µs | over the caller's | 256 KiB at 1,200, µs | over the caller's |
| --- | --- | --- | --- | --- |
| the payload is a field, parsed and serialized at each hop (last in a45563f) | 213, 220, 220 | 3.18 to 3.24 | 1069, 1205, 1097 | 3.26 to 3.34 |
| it has a frame of its own, is moved into the message, and is sealed from there: **chosen** | 224, 190, 194 | 3.02 to 3.13 | 1038, 1119, 998 | 3.10 to 3.29 |
| and is freed at the first answer, to stay in the cache | 191, 218, 182 | 2.98 to 3.03 | 1158, 1145, 1008 | 3.12 to 3.28 |
| and with reads of 256 KiB and writes of 512 | 207, 214, 227 | 3.09 to 3.15 | 1104, 1092, 1042 | 2.96 to 3.09 |

Not copying gains about 4%. A reference-counted body would gain nothing more: sealing is the one copy that a resend must make, so the held message's own string
serves. The gateway still copies a payload once, out of the caller's message. Freeing early gained nothing, larger reads would coarsen [fair turns](fair-turns.md),
and a larger thread cache in jemalloc changed nothing.

`perf` of a matcher at 32 KiB: 36% kernel, 32% OpenSSL, 13% our code, 7% jemalloc and 6% `memmove`. At 2 KiB no function of ours has over 2%. The kernel's share is several times the
roofline's, because real peers are on other cores and must be woken.

Not built: **gateways that send payloads straight to hosts.** It needs a link from every gateway to every host of its cells.

## Encrypting once

We had put this off, because it seemed to need keys and a record layer [of our own](tls-records.md). It needs neither. The gateway draws a key for each payload, and the key
rides in the request, inside TLS. A frame at the end of a TLS record says how many bytes follow outside it, so nothing unauthenticated is parsed. The matcher passes those
bytes on, and the host checks the tag. A host refuses a changed payload and keeps its link, since the harm may have been done a hop earlier.

Three alternating runs on an 8-core machine, with at most 0.7% stolen. 32 KiB is unary at 6,400 a second, with `--idle --batch-us 700`. 256 KiB is through the library at 2,500.

| | 32 KiB: gateways, µs | matchers, µs | over HAProxy | 256 KiB: matchers, µs | refused of 7,500 |
| --- | --- | --- | --- | --- | --- |
| TLS at every hop | 93, 94, 93 | 82, 83, 79 | 0.73, 0.74, 0.74 | 559, 506, 564 | 323, 281, 327 |
| encrypted once, from 16 KiB: **chosen** | 99, 94, 92 | 55, 55, 51 | 0.63, 0.60, 0.60 | 189, 195, 188 | 0, 0, 0 |

A matcher at 32 KiB is now half kernel and a tenth OpenSSL, and costs little more than at 2 KiB. The gateway must still decrypt and encrypt, which is 21 µs on the roofline and
a third of its profile. The rest is what a request without a payload costs: at 2 KiB, a quarter of a matcher is waking hosts and being woken. Longer turns would share that, but 0.7 ms
already adds 1.8 ms to the median.

## Late answers

**A plain caller's wait was not counted.** The library stamps its requests, and a plain gRPC client does not. So a gateway that was behind, or woke from a pause, took each call
for new: 214 were late at 800 a second of 256 KiB. A call is now as old as the last moment at which its socket is known to have been empty, and a unary call counts from its headers,
which a busy client sends first. Behind a full socket that moment stands still, so a backlog is refused until it is gone. A loop cannot tell a stall from sleep, so once it has had
a plain caller it sleeps 8 ms at most. The age is an upper bound, so such a call is refused; `DEADLINE_EXCEEDED` came before the deadline.

**The library stayed in one flush.** A gateway that reads as fast as its caller writes never fills the socket. With up to 8 MiB queued for each link, 4 to 60 of 2,400 responses were late at 800 a second,
and up to 126 with four clients on a thread. A flush now writes 2 MiB at most. Half a megabyte also left none late, but a loop that is short of time would read several times what it writes.
The benchmark also keeps deadlines between requests now, as the library does. We did not measure those two apart.

After both, 12 runs at 800 and 2,500 a second had none late, where HAProxy had up to 928. At 2,500 one gateway answers 33 to 67% of unary calls, because it must decrypt even those that it refuses.
Refusals took 28 to 57 ms at the median, and at most 108 ms at the p99. In two runs of three, 1,100 and 1,600 calls more got neither answer nor refusal.

**The benchmark's client ended those calls, but its limit hid a fault.** It now counts failures by status: in six runs of eight it closed its own connection at 64 MiB unsent, failing 285 to 5,101 calls,
and in two of them it also stalled for seconds. Patched to have no such limit and to cancel at the deadline, it showed calls timing out while their uploads queued, since a gateway refused only what it had
read. Now a unary call whose message is missing after seven eighths of its gRPC timeout is refused unread, which stops the upload. Six alternating runs of the patched client on 8-core machines, with under 1% stolen:

| | 2,500 a second: answered | 2,900: answered | median refusal, ms | calls that timed out |
| --- | --- | --- | --- | --- |
| read, then refuse | 34 to 45% | 5 to 25% | 45 to 171 | 1,442, 1,797 and, with a stalled caller, 6,839; none in three runs |
| refuse unread: **chosen** | 50 to 60% | 29 to 55% | 10 to 30 | none |

At 3,500 one machine had no timeouts in three runs. On the other the caller's thread was full, 82 to 5,202 timed out, up to 7 were late, and refusals took up to seconds. A timeout longer than the
deadline puts this refusal off, so the unpatched benchmark, which doubles it to see late answers, gains nothing.

**Dropped: a margin for plain callers that grows with the lateness of the gateway's timers.** With 20 or 60 busy loops on the gateway's core, three pairs of 2,400 calls had none late
either way, and it refused 0, 396 and 910 against 0, 207 and 687. A gateway that is kept off its core for longer than the margin, while it holds an answer, is still late.

## Wrong guesses

- **Copies are the cost.** There were about eight a hop, but each is a microsecond.
- **The client library's gateway costs half as much.** It had found the second gateway, which the benchmark did not count.
