# What the fixes since 0.4.0 cost

The fixes since 0.4.0 added checks to the path of a request, a census to the planner, and slack to callers and gateways. This entry asks what they cost together when nothing fails.
Each bug's own entry has the cost of its fix, which is mostly paid during a fault.

    taskset -c 0-15 bench/main_job.py 'scenarios/steady.toml --duration 30' scenarios/fast/bidder.toml

Release 0.4.0 and commit 7555b892 took turns, three times each, on an otherwise idle virtual machine. The processes were real, and the lanes emulated. No run broke a promise or answered late.

| | | 0.4.0 | with the fixes |
| --- | --- | --- | --- |
| `steady`, 150,000 requests | share of optimum | 0.996 each | 0.996 each |
| | processor time of a request, µs | 720, 677, 657 | 643, 693, 713 |
| | p99, ms | 109, 108, 108 | 111, 113, 111 |
| | refused | none | none |
| `bidder`, 1,019,000 requests | share of optimum | 0.975 each | 0.976, 0.976, 0.975 |
| | processor time of a request, µs | 247, 248, 244 | 260, 244, 258 |
| | p99, ms | 40 each | 38 each |
| | refused | 0, 2, 2 | 0, 1, 2 |

The medians of processor time rose by 2% and 4%, and the ranges overlap. `steady`'s p99 rose by 3 ms, which we did not trace. `bidder`'s fell, as the added slack would have it.

We had expected that slack to cost `bidder` some share, since a [simulated product of 40 ms](late-callers.md#more-slack-at-short-deadlines) lost 0.016. It did not.
