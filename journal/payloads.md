# Payloads

## The problem

A payload crosses three TLS hops. A caller at 2,500 requests a second of 256 KiB got nothing in time. The target was a gateway and a matcher at half of
HAProxy's processor time, with 2 and 32 KiB, and at most 2 ms added. **It is missed**: [the table](earlier-figures.md#payloads) has 0.54 to 0.76 at that latency.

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

Not built:

- **Sealing once, from gateway to host,** so that matchers pass ciphertext outside TLS. It would save 28 of the 200 µs, and needs keys and a record layer [of our own](tls-records.md).
- **Gateways that send payloads straight to hosts.** It would save a matcher about 55 µs, which gives 0.58, for a link from every gateway to every host of its cells.

## Wrong guesses

- **Copies are the cost.** There were about eight a hop, but each is a microsecond.
- **The client library's gateway costs half as much.** It had found the second gateway, which the benchmark did not count.
