# The results of release 0.1.0

These tables stood in `docs/results.md` at the first release. They were made before the request path, the scheduler and the
lending of budgets were rebuilt, by a simulator without processor time, and by a checker that gave a change 2 s. Estimates were
exact and calls free. They also lacked the strongest rival, [`simple`](rival-allocators.md#the-rival-that-was-missing).

## Scenarios

*Simulated. Commit 946c002, seeds 201, 202, 203.*

| scenario | share of optimum | worst 3 s | targets | goodput | refused | p99 ms | region spend peak | region spend low | host spend low | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 0.998 | 0.995 to 0.996 | 0.98, 0.96 |  | 0 | 147 to 149 | 1.027 to 1.029 | 0.984 to 0.989 | 0.998 | nothing |
| `uneven` | 0.995 to 0.996 | 0.992 | 0.97, 0.92 |  | 0 | 156 | 1.027 to 1.031 | 0.978 to 0.979 | 0.989 to 0.994 | nothing |
| `herding` | 0.997 | 0.992 to 0.993 | 0.97, 0.92 |  | 0 | 150 | 1.029 | 0.961 to 0.984 | 0.991 to 0.996 | nothing |
| `version_skew` | 0.992 | 0.939 to 0.943 | 0.97, 0.92 |  | 0 | 143 to 145 | 1.026 to 1.030 | 0.976 to 0.987 | 0.996 to 0.999 | nothing |
| `region_loss` | 0.994 to 0.995 | 0.979 to 0.982 | 0.96, 0.90 |  | 0 | 154 to 155 | 1.030 to 1.031 | 0.976 to 0.980 | 0.990 to 0.994 | nothing |
| `churn` | 0.993 to 0.994 | 0.950 to 0.956 | 0.96, 0.90 |  | 0 | 150 | 1.026 to 1.030 | 0.974 to 0.983 | 0.995 to 0.997 | nothing |
| `bad_estimates` | 0.997 | 0.973 to 0.980 | 0.96, 0.90 |  | 0 | 148 to 149 | 1.028 to 1.029 | 0.983 to 0.985 | 0.997 to 0.998 | nothing |
| `overload` | 0.978 to 0.979 | 0.601 to 0.644 | none | 1.040 to 1.041 | 51330 to 51845 | 162 | 1.045 to 1.046 | 0.912 to 0.954 | 0.986 to 0.991 | nothing |
| `steady`, traffic x0.5 | 0.997 | 0.995 | 0.98, 0.96 |  | 0 | 152 to 154 | 1.028 to 1.029 | 0.968 to 0.976 | 0.991 to 0.992 | nothing |
| `steady`, traffic x2 | 0.998 to 0.999 | 0.995 to 0.996 | 0.98, 0.96 |  | 0 | 150 to 155 | 1.033 | 0.983 to 0.989 | 0.998 | nothing |
| `further/bursts` | 0.990 to 0.992 | 0.955 to 0.963 | none |  | 0 | 157 to 159 | 1.029 to 1.030 | 0.796 to 0.821 | 0.957 to 0.964 | nothing |
| `further/lanes` | 0.996 to 0.997 | 0.991 to 0.993 | none |  | 0 | 118 to 124 | 1.026 to 1.030 | 0.979 to 0.989 | 0.997 to 0.998 | nothing |
| `further/local_overload` | 0.977 to 0.979 | 0.847 to 0.864 | none |  | 0 | 154 to 158 | 1.035 to 1.036 | 0.787 to 0.820 | 0.958 to 0.966 | nothing |
| `further/long_deadline` | 0.987 to 0.991 | 0.865 to 0.903 | none |  | 0 | 731 to 741 | 1.031 to 1.032 | 0.994 to 0.997 | 0.995 to 0.997 | nothing |
| `further/one_region` | 0.998 to 1.003 | 0.991 to 0.995 | none |  | 0 | 135 to 150 | 1.027 to 1.031 | 0.978 to 0.997 | 0.991 to 0.998 | nothing |
| `further/seven_regions` | 0.991 to 0.992 | 0.988 to 0.989 | none |  | 0 | 158 to 159 | 1.027 to 1.029 | 0.971 to 0.981 | 0.966 to 0.986 | nothing |
| `further/short_deadline` | 0.970 to 0.975 | 0.966 to 0.972 | none |  | 0 | 54 | 1.023 to 1.026 | 0.969 to 0.981 | 0.987 to 0.992 | nothing |

## Real processes

*Real processes with emulated lanes and round trips, on 32 cores of an AMD EPYC. Commit 389e121. Seeds 9511 to 9513, and only the first for `further/`.*

    tariff lab run scenarios/NAME.toml --seed SEED --out run && tariff lab check run/scenario.toml run

Four fleets ran at once, at a load average of 18 to 56, and no run broke a promise. An earlier start of the same set shared its cores with an overloaded fleet,
at a load of up to 106. Three of its eight judged runs refused 2 to 100 requests without cause, and none answered late.

At commit 946c002, `region_loss` and `herding` ran two at once on seeds 9631 to 9633. They refused nothing, and their shares were 0.990 to 0.996.
With six fleets at once they [refused up to 399](failure-tests.md#real-runs-on-machines-that-were-not-quiet), and on a starved machine every scenario broke promises.

| scenario | share of optimum | worst 3 s | region spend low | host spend low | refused |
| --- | --- | --- | --- | --- | --- |
| `steady` | 0.996 to 0.997 | 0.990 to 0.995 | 0.974 to 0.982 | 0.990 to 0.995 | 0 |
| `steady`, `--traffic 0.5` | 0.996 | 0.994 to 0.995 | 0.954 to 0.963 | 0.985 to 0.989 | 0 |
| `steady`, `--traffic 2` | 0.996 to 0.997 | 0.994 | 0.976 to 0.985 | 0.994 to 0.997 | 0 |
| `uneven` | 0.994 | 0.983 to 0.990 | 0.966 to 0.978 | 0.989 to 0.990 | 0 |
| `herding` | 0.995 to 0.996 | 0.984 to 0.992 | 0.975 to 0.982 | 0.992 to 0.995 | 0 |
| `version_skew` | 0.990 to 0.991 | 0.936 to 0.942 | 0.981 to 0.992 | 0.994 to 0.996 | 0 |
| `region_loss` | 0.991 to 0.993 | 0.949 to 0.973 | 0.925 to 0.979 | 0.984 to 0.993 | 0 |
| `churn` | 0.992 to 0.993 | 0.945 to 0.959 | 0.975 to 0.978 | 0.993 to 0.994 | 0 |
| `bad_estimates` | 0.995 to 0.996 | 0.969 to 0.976 | 0.975 to 0.978 | 0.988 to 0.994 | 0 |
| `overload`, goodput 1.039 to 1.040 | 0.975 | 0.613 to 0.661 | 0.932 to 0.940 | 0.986 to 0.990 | 51327 to 51832 |
| `further/bursts` | 0.988 | 0.963 | 0.873 | 0.969 | 0 |
| `further/lanes` | 0.996 | 0.992 | 0.988 | 0.998 | 0 |
| `further/local_overload` | 0.976 | 0.880 | 0.832 | 0.966 | 0 |
| `further/long_deadline` | 0.989 | 0.899 | 0.997 | 0.996 | 0 |
| `further/one_region` | 0.995 | 0.983 | 0.976 | 0.993 | 0 |
| `further/seven_regions` | 0.989 | 0.982 | 0.974 | 0.974 | 0 |
| `further/short_deadline` | 0.962 | 0.956 | 0.967 | 0.987 | 0 |

## Rivals

*Simulated. Commit 946c002, seed 201.*

| share of optimum | `steady` | `uneven` | `herding` | `region_loss` | `bad_estimates` |
| --- | --- | --- | --- | --- | --- |
| `tariff` | 0.998 | 0.996 | 0.997 | 0.994 | 0.997 |
| `dcaf` | 0.900 | 0.817 | 0.868 | 0.867 | 0.895 |
| `dcaf-mean-cost` | 0.885 | 0.805 | 0.846 | 0.837 | 0.877 |
| `fixed` | 0.610 | 0.531 | 0.545 | 0.527 | 0.606 |
| `brownout` | 0.588 | 0.537 | 0.537 | 0.518 | 0.583 |
| `naive` | 0.828 | 0.704 | 0.464 | 0.538 | 0.512 |

*Simulated. Commit 946c002, seeds 201, 202, 203.*

| measure | target | seed 201 | seed 202 | seed 203 |
| --- | --- | --- | --- | --- |
| hosts for the worth of `fixed` or `brownout` | at most 40% | under 40% | under 40% | under 40% |
| worth on 40% of the hosts, over theirs | at least 100% | 100.2% | 107.5% | 110.0% |
| hosts for the worth of `dcaf` | at most 67% | 78% | 78% | 76% |
| hosts that the optimum needs for it |  | 77% | 77% | 76% |
| the optimum's worth on 67% of the hosts, over `dcaf`'s |  | under 96% | under 96% | under 97% |
| hosts for the worth of `dcaf-mean-cost` |  | 75% | 75% | 73% |
| distance to the optimum, over that of `dcaf` | at most 20% | 2% | 2% | 2% |

*Simulated. Commit 31ea624, seed 101.*

| rival | setting: share of optimum, best first |
| --- | --- |
| `fixed` | `1.2` 0.571; `1.05` 0.568; `1.1` 0.562; `1` 0.562; `0.95` 0.525; `0.9` 0.511 |
| `brownout` | `0.9` 0.545; `0.85` 0.543; `0.8` 0.542; `0.95` 0.541; `0.7` 0.540; `0.5` 0.531 |
| `dcaf` | `1:0.45` 0.906; `1:0.9` 0.905; `1:0.6` 0.904; `0.95:0.3` 0.900; `0.95:0.9` 0.900; `0.95:0.6` 0.900; `0.95:0.45` 0.900; `1.05:0.9` 0.894; `1.05:0.6` 0.894; `1.05:0.45` 0.891; `1.15:0.9` 0.846; `1.15:0.6` 0.840; `1:0.3` 0.758; `1.05:0.3` 0.633; `1.15:0.3` 0.629; `1.15:0.45` 0.619 |
| `dcaf-mean-cost` | `1.05:0.9` 0.890; `1.05:0.45` 0.890; `1:0.9` 0.888; `1:0.45` 0.888; `0.95:0.9` 0.877; `0.95:0.45` 0.877; `1.15:0.9` 0.875; `1.15:0.45` 0.703 |

## Tiers

*Simulated. Commit 946c002, seed 201.*

| share of optimum | `steady` | `uneven` | `herding` | `region_loss` | `bad_estimates` |
| --- | --- | --- | --- | --- | --- |
| `tariff` | 0.998 | 0.996 | 0.997 | 0.994 | 0.997 |
| `no-routing` | 0.998 | 0.979 | 0.970 | 0.978 | 0.996 |
| `no-matching` | 0.930 | 0.937 | 0.925 | 0.918 | 0.929 |
| `no-host-choice` | 0.996 | 0.993 | 0.995 | 0.992 | 0.995 |

## Herding on old prices

With 4,000 simulated gateways, and ten times the hosts and traffic, in windows of 1 s.
[The results](figures-before-0.5.0.md#herding-on-old-prices) explain the columns.

*Simulated. Commit 946c002, seed 201.*

| allocator | the region | excess until routes follow | overshoot | chance | price swing in seconds 0-8, 8-16, 16-24 |
| --- | --- | --- | --- | --- | --- |
| `tariff` | turns cheap | 2.3% | 2.3% | 1.1% | 17%, 4%, 4% |
| `tariff` | users return | 3.1% | 2.4% | 0.8% | 11%, 4%, 4% |
| `stale-prices` | turns cheap | 11.0% | 2.2% | 1.1% | 68%, 5%, 3% |
| `stale-prices` | users return | 0.9% | 2.2% | 0.8% | 5%, 5%, 3% |
| `stale-everything` | turns cheap | 10.8% | 1.9% | 1.1% | 68%, 4%, 3% |
| `stale-everything` | users return | 32.1% | 2.1% | 0.8% | 65%, 5%, 3% |
| `naive`, at the usual size | turns cheap | 31.9% | 7.4% | 3.0% | 81%, 13%, 5% |
| `naive`, at the usual size | users return | 0.0% | 7.4% | 2.7% | 38%, 63%, 31% |

With 100 real gateways, in windows of 2 s, averaged over the seeds:

*Real processes with emulated lanes, on 32 cores (AMD EPYC). Commit b90239f, seeds 201, 202, 203.*

| allocator | the region | excess until routes follow | overshoot | chance | price swing in seconds 0-8, 8-16, 16-24 |
| --- | --- | --- | --- | --- | --- |
| `tariff` | turns cheap | 6.3% | 1.9% | 1.4% | 14%, 6%, 9% |
| `tariff` | users return | 3.3% | 2.7% | 1.1% | 6%, 7%, 4% |
| `stale-prices` | turns cheap | 11.0% | 2.4% | 1.4% | 75%, 18%, 10% |
| `stale-prices` | users return | 1.4% | 2.3% | 1.1% | 8%, 5%, 9% |
| `stale-everything` | turns cheap | 13.8% | 2.5% | 1.4% | 76%, 5%, 8% |
| `stale-everything` | users return | 33.9% | 2.6% | 1.1% | 63%, 5%, 3% |

The fleet ran on 16 of the cores, beside other work. **The rows of `tariff` are a second set.** In the first, the load average reached 163,
and the overshoot was 17.8% while cheap and 23.5% as users returned. In the second, one run broke a promise by refusing requests, as the load passed 85.

Every set of `stale-prices` since the planner [allows for stalls](herding.md#what-stalls-did-to-the-planner):

| code | seeds | load average | overshoot while cheap | highest inflow as users return |
| --- | --- | --- | --- | --- |
| a draft of 293d4ab | 311 to 313 | 40 to 75 | 2.7% | 3.1% |
| a later draft | 321 to 323 | 19 to 37 | 3.2% | 3.8% |
| b90239f | 201 to 203, which were used for tuning in the simulator | 50 to 120 | 2.4% | 2.3% |

## The simulator against real processes

*Real processes with emulated lanes, on 32 cores (AMD EPYC). Commit fb9aa81, seed 201.*

| simulated / real | share of optimum | worst 3 s | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| `steady` | 0.998 / 0.997 | 0.995 / 0.995 | 55 / 56 | 140 / 142 |
| `uneven` | 0.995 / 0.992 | 0.992 / 0.977 | 54 / 57 | 159 / 159 |
| `region_loss` | 0.995 / 0.991 | 0.979 / 0.966 | 47 / 50 | 159 / 155 |
