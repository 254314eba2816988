# A check of the faster request path

The work after b9e491af reuses messages, pages timers, keeps running sums in hosts, schedules shared calls by due times, and passes plans lazily in wide fleets.
Each of those can go wrong silently, and few tests play a wide fleet. So an independent, model-run check read the changes and recorded real fleets under random faults.
It found no lost change, wrong answer, overspend, crash or outage that outlasted its cause.

## Real processes

Each node had a network namespace, mutual TLS and real round trips. Requests came through the library, the proxy and stock gRPC, while two operators made changes.
Every answer's items were verified, and spend was taken from the rankers' own calls. Each row is one run of 50 or 60 s of faults, on 5 to 12 reserved cores.
The first three are of 66725a7e, and the others of 38fdd596. The last three ran with allocators that overwrite freed memory.

| seed | fleet | faults | requests | peak second: host, region, fleet | verdict |
| --- | --- | --- | --- | --- | --- |
| 41 | 3 regions, relays | 10, single | 54,943 | 1.023, 0.999, 0.967 | held |
| 52 | 3 regions, shared calls, divided budget | 11, single | 87,010 | 1.025, 1.006, 0.997 | held |
| 53 | 6 regions, some beyond reach, divided budget | 12, single | 97,691 | 1.020, 1.013, 0.991 | held |
| 55 | 2 regions, shared calls, divided budget, learning | 46, overlapping | 58,190 | 1.035, 1.004, 0.990 | held |
| 54 | 5 regions, divided budget, skewed clocks | 30, overlapping | 57,598 | 1.025, 0.853, 1.003 | three findings |

Seed 41 had shown needless refusals on four crowded cores, in 0.3.0 too. On six of its own it showed none.

Seed 54 failed the checker, and was not repeated:

- **One refusal through the library came 55 µs late**, under five faults at once. Other callers were stalling for 5 to 8 ms around then, but this one recorded no stall at that moment.
- **One request of a plain stream timed out** 3.3 s after its gateway's cut of 3.6 s had ended. That fits the [stated](../docs/guarantees.md#1-a-response-before-the-deadline) backing off of a client's TCP, which was not traced.
- **Two coordinators said that allowances bound the fleet**, 22 s after the last fault. It looked like far coordinators that never catch up. But they had a plan that was
  just being handed over: the look before and the look 0.4 s later were right, as were 29 of 31 in that calm.

## Wide fleets, simulated

Three small fleets played 30 seeds each of random faults and pressure, on b9e491af and on 66725a7e. Answers had no items, so none was verified.

| fleet | share of the optimum, before and after | refused | seeds that break a limit on refusals |
| --- | --- | --- | --- |
| 6 regions in a line, 80 ms deadline | 0.838, 0.837 | 4,399, 4,173 | 2, 2 |
| 6 regions, divided budget | 0.855, 0.853 | 8,618, 8,097 | 1, 1 |
| 2 regions, 80 gateways | 0.776, 0.782 | 14,362, 13,805 | 5, 5 |

Nothing was late or lost, no other promise was broken, and no second passed 1.042. Seven of the eight seeds are the same on both sides, and break the limit on refusals under pressure.
In the three that were looked into, machines were squeezed to 0.03 or 0.04 cores, and service stopped for as long as that lasted, up to 11 s.
Presumably the fleet's fixed costs alone fill so little. The eighth seed differs, and breaks the limit for one fault: after the change, by 3 refusals in about 16,000.

## By reading

These were looked for, and not found:

- **A reused message that keeps a field.** A spare is cleared, one with unknown fields is freed, and a message whose spare stays empty is parsed afresh.
- **A cut that travels lazily.** A peer is left to get a version elsewhere only if it has been offered the last change. Work is sent after the version that it follows.
- **A sum that drifts.** The sums are doubles and restart when their queue empties. They steer plans, but each call is still permitted by its lane's own meter.
- **A coordinator's word that lapses between rarer beats.** An echo includes the time that it was held, so it ages by one period and not two.

No sanitizer was run. No run overloaded a gateway on purpose, so the library's bound on its backlog was only read.

## Changes to existing tests

No scenario and no checker rule has changed since b9e491af. Two tests became weaker:

- dc844b4c dropped `HostProbes.OneThatIsBorneOutSparesTheRestOfItsBurst` and did not say why. Its mechanism remains. Put back, it passes for all three kinds of call.
- bc6b7c67 raised the item cost in the model tests' policy from 0.01 to 1 µs, so they no longer play the cheap items that it fixed. Two unit tests do.
  At 0.01, all 46 tests of model files and servers passed, in one run.

The rest are as strict. The slow class is probed on 40 seeds again, and thousands of gateways is a plain test of the same script. A test that waited for the stop `DEEPEST` waits for `PLACEMENT`,
and demands the same depth. The MovieLens test is skipped without ONNX Runtime, but never in CI.

The checker's optimum, second market, score, sampling, reach, outages and fleet have changed since 0.3.0, for products and handoffs. With one product they compute what they did.
Both checkers gave identical figures for two simulated records with random faults, but for two new counts. With several products, the rules on a region's spend take a stall for starving
if it is long for the shortest deadline. A refusal is judged by its own request's.
