# What a request costs at ordinary loads

## The problem

A request costs a router 5 µs at its limit, and 60 to 110 on `bidder`. The aims for all roles together are 150 µs there, 300 on `many_sites`, and half a core for its ten sites with no traffic.

A log of every sleep and system call showed why. On `bidder` a gateway took 1,550 turns a second for 2,300 requests, at about 125 µs each, and the fleet took 1.7 turns a request. The profile is flat,
because each turn starts with cold caches: the kernel has 37% of a router, our code 32% and OpenSSL 13%. So only fewer turns and writes help.

Runs are of 12 s on 12 cores of a shared virtual machine, built with Clang. The same build varied from 270 to 339 µs within the hour, so only neighbouring runs compare.

## What changed

| change | its own gain |
| --- | --- |
| A library gives one turn's requests to one gateway. | `bidder`: gateways 114 and 110 µs to 101 and 104; in an earlier pair, nothing. `fast_cards_20ms`: gateways 30 and 29 to 26 and 27, and the library 21 to 16 and 15. |
| Requests with half of their deadline left spare a wait of 1 ms. Under the old rule, all requests at 45 ms counted as hurried. | `bidder`: gateways 101 and 104 to 89 and 86, matchers 72 and 74 to 68 and 66, the library 52 to 44. Share 0.980 and 0.982 to 0.978 and 0.982. The later build also lacks the cells' ledger. |
| Callers and gateways of a wide fleet beat slowly with regions that they do not use, while three nearer ones serve. Checks of trust share other wake-ups. | `many_sites` with no traffic: routers 0.59 to 0.33 cores and 4,900 to 2,800 wake-ups a second. The fleet went from 1.54 to 1.14 cores, but etcd, which did not change, had 0.07 of that. |
| A matcher lists its gateways' ids, and indexes them only for a cancel. | The map was about 7% of its profile at the limit. The gain did not show above the noise. |
| Routers pass a long list of items on undecoded. | `PassOn` in `tariff-bench`, with 30, 100 and 1,000 ids of 64 bits: 1.0, 2.9 and 24 µs for each answer and hop, to 0.3, 0.6 and 2.2. The scenarios have ten items, and gain nothing. |

One last pair compared all of this, and many other changes, with the build before it, in a spell when the machine was far slower. `bidder` went from 352 to 303 µs, and from 0.972 to 0.980.
`many_sites` went from 893 to 849 µs, but filled its cores either way: its share fell from 0.858 to 0.818, and refusals rose from 1,017 to 1,287.

## What was tried and not kept

These were switches in a local build, one run each.

| | share | µs a request |
| --- | --- | --- |
| `bidder`, routers wait 1 ms | 0.981 | 261, from 286 |
| routers wait 2 ms | 0.974, with 13 refused | 217 |
| routers and hosts wait 1 ms | 0.981 | 211, in a faster spell; hosts 71, from 84 to 99 |
| `many_sites`, hosts wait 2 ms | 0.972, from 0.992 | hosts 161, from 179 |

A host that naps gains only with emulated lanes or lanes on threads. It would leave a gRPC ranker idle.

## The limits that remain

- **`bidder`.** 150 µs needs about half a turn a request, and so waits of 3 ms at every hop. Waits of 2 ms already cost 0.7 points. A point is 3% of the fleet, or three lanes, and all routers together use two cores.
  Turns on a common clock would not help: a round trip between two nodes that each take one turn a period lasts a period, whatever their phases.
- **`many_sites`,** now 555 µs beside 588. Its hosts wake twice a request, which is 180 µs, and its control plane takes 113.
- **No traffic.** Seven etcd members and their guards take 0.41 cores, and twenty coordinators 0.37. Coordinators still all link to each other, since each counts the quorum for itself. A star round the planner would change what the protocol's models prove.
- **A gateway's limit.** It takes 5.0 µs, of which protobuf is about a third, and the kernel and TLS a quarter. Twenty times HAProxy is 3.3 µs. Fixed frames between nodes would remove at most half of protobuf's part, since callers speak it too.
  That is 0.8 µs, for a second copy of every field. They are not built.
- **A p99 of 5 ms.** This machine's is 4 ms at 500 requests a second. It stops single processes for 3 to 7 ms several times a second.
