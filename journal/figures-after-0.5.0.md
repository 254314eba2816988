# Figures from release 0.5.0 and soon after

These stood in the manual at b2cc2684, but had not been measured on its code. [The results](../docs/results.md) define the columns.
All of them take about 200 processor-minutes to simulate again, so only the first seed was, and without the table of rivals.
On that seed, hosts saved moved by at most 1, and each scenario's share of the optimum stayed within 0.003 of its range here.

## Hosts saved

Recorded at 388010f2.

*Simulated, with seeds 201, 202, 203.*

| hosts saved, by seed | against `fixed` | against `dcaf` | against `simple` |
| --- | --- | --- | --- |
| `steady` | 61, 62, 62 | 23, 23, 24 | 0, 0, 1 |
| `budget_cut` | 58, 61, 61 | 21, 21, 22 | 1, 1, 1 |
| `region_loss` | 57, 60, 61 | 23, 24, 24 | 4, 4, 4 |

## Rivals

Recorded at ef220a13. † marks a broken promise.

*Simulated, with seeds 201, 202, 203.*

| share of optimum, p50 | `steady` | `uneven` | `herding` | `region_loss` | `further/bursts` |
| --- | --- | --- | --- | --- | --- |
| `tariff` | 0.997, 32 ms | 0.994, 31 ms | 0.996, 26 ms | 0.992, 30 ms | 0.991, 35 ms |
| `simple` | 0.995, 31 ms | 0.977, 28 ms | 0.968, 23 ms | 0.972, 30 ms | 0.958, 30 ms |
| `dcaf` | 0.899, 43 ms | 0.813, 54 ms | 0.871, 30 ms | 0.864, 39 ms | 0.665, 64 ms |
| `dcaf-mean-cost` | 0.883, 47 ms | 0.800, 60 ms | 0.850, 37 ms | 0.839, 43 ms | 0.653, 69 ms |
| `fixed` | 0.582, 150 ms | 0.526, 149 ms | 0.533, 154 ms | 0.513, 154 ms | 0.594, 150 ms |
| `brownout` | 0.583, 151 ms | 0.533, 149 ms | 0.530, 147 ms | 0.506, 154 ms | 0.572, 152 ms |
| `naive` | 0.821, 28 ms † | 0.699, 34 ms † | 0.195, 42 ms † | 0.474, 32 ms † | -1.285, 44 ms † |
| `no-routing` | 0.997, 32 ms | 0.979, 30 ms | 0.970, 25 ms | 0.976, 30 ms | 0.982, 32 ms |
| `no-matching` | 0.931, 32 ms | 0.936, 32 ms | 0.926, 26 ms | 0.919, 30 ms | 0.923, 35 ms |
| `no-host-choice` | 0.995, 32 ms | 0.992, 31 ms | 0.993, 26 ms | 0.989, 30 ms | 0.982, 34 ms |

## Scenarios

Recorded at ef220a13. A range covers the seeds.

*Simulated, with seeds 201, 202, 203.*

| scenario | share of optimum | worst 3 s | goodput | refused | p50 ms | p99 ms | region spend peak | region spend low | host spend low | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 0.997 | 0.994–0.995 |  | 0 | 32 | 109–116 | 1.03 | 0.96–0.97 | 0.99 | nothing |
| `uneven` | 0.994–0.995 | 0.990–0.991 |  | 0 | 31–32 | 133–136 | 1.03 | 0.95–0.96 | 0.97–0.98 | nothing |
| `herding` | 0.996 | 0.989–0.993 |  | 0 | 25–26 | 121–123 | 1.03 | 0.89–0.93 | 0.97–0.98 | nothing |
| `version_skew` | 0.994 | 0.969–0.971 |  | 0 | 26 | 106–110 | 1.03 | 0.86–0.88 | 0.99 | nothing |
| `region_loss` | 0.992–0.993 | 0.942–0.951 |  | 0 | 30–31 | 129–133 | 1.03 | 0.93–0.95 | 0.98 | nothing |
| `churn` | 0.985–0.987 | 0.885–0.896 |  | 0 | 30–31 | 120–125 | 1.03 | 0.33–0.34 | 0.99 | nothing |
| `bad_estimates` | 0.993–0.994 | 0.930–0.961 |  | 0 | 32 | 111–118 | 1.03 | 0.96–0.97 | 0.99 | nothing |
| `overload` | 0.977–0.979 | 0.636–0.696 | 1.03 | 53051–53202 | 96–97 | 139–141 | 1.05 | 0.89–0.91 | 0.98 | nothing |
| `deep_cut` | 0.994–0.997 | 0.984–0.991 | 1.01–1.02 | 11608–11859 | 29 | 143–147 | 1.03 | 0.97–0.98 |  | nothing |
| `dark_restarts` | 0.938–0.946 | 0.554–0.599 |  | 953–972 | 30–31 | 168–169 | 1.03 | 0.96–0.97 |  | nothing |
| `costly_calls` | 0.979–0.982 | 0.974–0.978 |  | 0 | 33–34 | 117–121 | 1.02–1.03 | 0.96–0.97 | 0.98–0.99 | nothing |
| `accelerators` | 0.943–0.946 | 0.817–0.900 |  | 0 | 43–47 | 156–159 | 1.03 | 0.96–0.98 | 0.99 | nothing |
| `cold_start` | 0.987 | 0.965–0.970 |  | 0 | 31–33 | 118–122 | 1.03 | 0.91–0.93 | 0.97–0.98 | nothing |
| `noisy_model` | 0.986–0.991 | 0.977–0.987 |  | 0 | 31–32 | 107–113 | 1.03 | 0.96 | 0.99 | nothing |
| `steady`, traffic x0.5 | 0.994–0.995 | 0.991–0.993 |  | 0 | 52–53 | 128–130 | 1.03 | 0.90–0.92 | 0.96–0.97 | nothing |
| `steady`, traffic x2 | 0.996–0.998 | 0.992–0.995 |  | 0 | 23–24 | 95–98 | 1.03 | 0.97 | 1.00 | nothing |
| `further/bursts` | 0.990–0.992 | 0.944–0.959 |  | 0 | 34–36 | 138–141 | 1.03 | 0.79 | 0.94–0.95 | nothing |
| `further/lanes` | 0.995–0.996 | 0.989–0.991 |  | 0 | 25–26 | 101–104 | 1.03 | 0.95–0.96 | 0.99 | nothing |
| `further/local_overload` | 0.971–0.974 | 0.856–0.873 |  | 0 | 34–35 | 131–139 | 1.04 | 0.74–0.76 | 0.95–0.96 | nothing |
| `further/long_deadline` | 0.987–0.988 | 0.897–0.910 |  | 0 | 111–140 | 509–563 | 1.03 | 0.96–0.99 | 0.98–0.99 | nothing |
| `further/one_region` | 0.996–1.001 | 0.988–0.993 |  | 0 | 25–35 | 94–118 | 1.03 | 0.96–0.97 | 0.97–0.99 | nothing |
| `further/seven_regions` | 0.989–0.990 | 0.986–0.987 |  | 0 | 34–35 | 141–142 | 1.03 | 0.92–0.95 | 0.96–0.98 | nothing |
| `further/short_deadline` | 0.926–0.930 | 0.912–0.920 |  | 0 | 31–32 | 55 | 1.02–1.03 | 0.96–0.98 | 0.97–0.98 | nothing |

## Random faults

Recorded at c907286f.

    tariff lab simulate scenarios/fleets --seeds 1300000..1300299 --no-scoring

**47 of these 300 simulated runs fail the checker**, and the aim is at most 6. All fail by [rules](../src/lab/check/README.md#promises) about refusals, and some by several.
No response was late or lost, no change was lost, no version fell and no second passed 1.05 of a budget.
Of 17.7 million requests, 812,000 were refused, 53% of them with no way to a host.

| broken rule | runs |
| --- | --- |
| `refused_by_worst_fault`, `refused_by_worst_pressure` | 22 each |
| `refused_without_cause` | 21 |
| `hard_limit_falsely_named` | 6 |
| `refused_by_worst_loss` | 5 |
| `goodput`, `optional_share_while_refusing`, `refused_in_brief_overload` | 1 each |

The journal has [the causes](takeovers-in-failed-seeds.md) of such failures.
