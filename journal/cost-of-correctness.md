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

## The simulated scenarios

`make results` had last run at 0.2.0. At f3530e7e, with the same three seeds, none of its 23 scenarios breaks a promise, and these moved by 0.005 or more. They span two releases as well as these fixes.

| share of optimum | 0.2.0 | f3530e7e |
| --- | --- | --- |
| `dark_restarts` | 0.909–0.916 | 0.938–0.946 |
| `accelerators` | 0.921–0.931 | 0.943–0.946 |
| `churn` | 0.993–0.994 | 0.985–0.987 |
| `further/short_deadline` | 0.944–0.949 | 0.926–0.930 |

In `churn`, a region's lowest spend also fell from 0.96 of its budget to 0.34. Release 0.4.0 has that too, with the same share of 0.985 on seed 201, so these fixes are not the cause.
On that seed, `short_deadline` gets 0.937 with 0.4.0 and 0.930 now. Its deadline is 60 ms, so it pays for the added slack.

## After the last fixes

The same method, at 1e718daf. [The results](../docs/results.md#the-main-job) have that commit's shares, refusals and late answers.

| | 0.4.0: share | refused | late | µs a request | 1e718daf: µs a request |
| --- | --- | --- | --- | --- | --- |
| `bidder` | 0.974, 0.975, 0.974 | 3, 0, 4 | none | 229, 253, 238 | 258, 245, 240 |
| `fast_cards_20ms` | 0.906, 0.907, 0.901 | 523, 69, 32 | none | 80, 76, 80 | 84, 75, 78 |

Each median of the later commit's processor time is within the earlier one's range. Only the later one had a run with late answers.
