# A gateway and a matcher in one thread

After [fixed frames](fixed-frames.md), a gateway and a matcher each took 10 to 11 µs a request, though their roles took about 2 in benchmarks. [Most of the rest](where-the-time-goes.md) was writes to many links, and waiting for cores.

## The design

`tariff router` puts both roles on one loop, each with its own links. Neither role knows of it, but for one preference.

- **A link between them is a call.** The frame's struct is copied, and nothing is encoded. A role must never be called from within itself, so what the callee sends back meanwhile, such as a refusal, is kept and delivered at the end of the turn.
- **The gateway keeps work for its own matcher,** or with N routers only one request in N would gain. It keeps up to a quota, which starts at that matcher's fair share of the region and follows the load in its heartbeats.
  The rest goes by capacity as before, so keeping nothing is always balanced. Envoy's zone-aware routing has the same first step, but assumes that all gateways are equally busy.
- **A few fast hosts are dealt to shards by their numbers.** Hashed, four hosts split evenly between two shards three times in eight, and one router then does most of the work. Hosts without numbers are still hashed.

| option | why not |
| --- | --- |
| One role that does both jobs. | A second implementation of each. It would save one request's record and its timers, which we did not measure. |
| Queue every frame, and deliver it later in the turn. | It needs a kept copy of each. It might suit the instruction cache better, and is untried. |
| Keep work by price. | A price is 0 in an idle region and noisy in a full one. The count of requests is exact, and already in the heartbeat. |
| Several matchers in one process. | Each needs an address. One process for each core does the same. |

With several products or warm hosts, a gateway picks the matcher as before, and only saves the hop when that happens to be its own.

## Measured

Single runs of `bench/one_machine.py` on 32 virtual cores of an AMD EPYC, at 504,000 requests a second, before the later gains in hosts and links. Each refused 0.6 to 1% in all, in its first second unless noted.

| layout | share | µs in routers | in and back, p99 | stolen |
| --- | --- | --- | --- | --- |
| `4x4x12 --trip 100 --apart`; it also refused later | 0.948 | 21 | 27.7 ms | 2.5% |
| **`4x4x12 --trip 100`** | **0.998** | **11** | **8.3 ms** | 0.1% |
| the same, each busy thread pinned | 0.995 | 12 | 13.3 ms | 0.6% |
| `4x4x12`, whose regions trade requests | 0.997 | 14 | 10.7 ms | 0.1% |
| `1x16x12 --routers 8` | 0.993 | 14 | 12.5 ms | 0.5% |

A router's profile is flat: 63% in about 200 functions of its own, none over 2%, with 16% in the kernel and 10% in TLS.

## Wrong guesses

- **That pinning would help,** as it did the prototype. It gained nothing at 504,000 or 672,000, and pinned runs had more late answers: 7,698 against 436 at the second rate. So routers do not pin themselves.
- **That the first second's refusals come of a low first price.** A matcher may not raise its price for a deadline after it has been idle, and we wrote an exception for floods. A trace then showed the price within a fifth of its settled level from the first request.
  That trace misled us: the price was [one cause of five](cold-starts.md).
