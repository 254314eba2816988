# Speed against 0.3.0

The changes for [fast hosts](feeding-fast-hosts.md), [due times](due-times.md), [turns](turns.md) and [open requests](request-costs.md) were developed in the simulator and on a
busy machine. This entry times them together against the release, on a quieter one. [The results](figures-before-0.5.0.md#fast-hosts) sum it up.

## Method

*Old* is 0.3.0 (e2b7e92), and *new* is 66725a7e. Later commits were not timed, and one of them changes how turns are spaced while cores are scarce.
Both were built with GCC as releases, without `-Werror`. They took turns, old first, three times each, with no run to warm up and none left out.

The machine was a shared 32-core AMD EPYC virtual machine. These two commands ran side by side, the first with one call for each scenario:

    taskset -c 0-11 bench/main_job.py scenarios/fast/{bidder,many_sites,wide_hosts,fast_cards_20ms}.toml \
        'scenarios/fast/fast_cards.toml --grpc-ranker stream'
    PYTHONPATH=tests/e2e taskset -c 16-27 timeout 210 /usr/bin/python3 bench/forwarding/ceiling.py --repeats 2 haproxy gateway matcher host gateway:unary

Both sides used the new scripts and scenarios, but their own lab, checker and `rank-load`. The checker has changed between them, and no run was judged by both.
The seeds are those in the scenarios' files, which the changes were developed on, so these runs say nothing about unseen workloads.

| run | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| seconds | 210 | 204 | 210 | 204 | 199 | 210 |
| processor seconds | 1,814 | 1,694 | 1,853 | 1,821 | 1,759 | 1,829 |
| seconds stolen, over all cores | 0.64 | 0.87 | 0.81 | 1.52 | 0.70 | 1.32 |

## The scenarios

Real processes, with emulated lanes or, in `fast_cards`, the lab's gRPC ranker. The checker counted no answer as late or lost in any run; it counts
those that a caller's own stall made late apart. Times are µs of processor time for a request. *Fleet* is the sum of the next five columns.

| scenario | run | share | refused | p99 ms | fleet | gateway | matcher | host | coordinator | store | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bidder`, 1,019,218 requests | old 1 | 0.975 | 2 | 40 | 353 | 131 | 81 | 117 | 16 | 8 | |
| | old 2 | 0.973 | 2 | 40 | 351 | 130 | 80 | 116 | 16 | 8 | |
| | old 3 | 0.974 | 0 | 40 | 366 | 135 | 84 | 122 | 16 | 9 | |
| | new 1 | 0.977 | 3 | 39 | 337 | 127 | 78 | 110 | 15 | 8 | |
| | new 2 | 0.977 | 3 | 39 | 362 | 135 | 84 | 118 | 16 | 9 | |
| | new 3 | 0.977 | 5 | 39 | 353 | 132 | 82 | 114 | 16 | 9 | |
| `many_sites`, 500,754 | old 1 | 0.857 | 4,295 | 47 | 836 | 240 | 182 | 215 | 144 | 55 | a, b |
| | old 2 | 0.835 | 7,318 | 46 | 857 | 241 | 182 | 220 | 154 | 60 | a, b, c, d |
| | old 3 | 0.861 | 5,621 | 46 | 840 | 241 | 184 | 217 | 143 | 56 | a, b, c |
| | new 1 | 0.972 | 85 | 48 | 662 | 179 | 140 | 217 | 74 | 52 | a |
| | new 2 | 0.972 | 85 | 48 | 683 | 189 | 145 | 224 | 73 | 52 | a |
| | new 3 | 0.972 | 42 | 48 | 666 | 184 | 142 | 217 | 71 | 51 | a |
| `wide_hosts`, 480,071 | old 1 | 1.000 | 1,319 | 41 | 72 | 20 | 12 | 36 | 3 | 2 | a |
| | old 2 | 1.000 | 1,154 | 32 | 75 | 20 | 13 | 37 | 3 | 2 | a |
| | old 3 | 1.000 | 5,962 | 48 | 74 | 20 | 13 | 37 | 2 | 2 | a |
| | new 1 | 1.000 | 2,553 | 41 | 70 | 20 | 12 | 34 | 2 | 2 | a |
| | new 2 | 1.000 | 445 | 42 | 68 | 18 | 12 | 33 | 2 | 2 | a |
| | new 3 | 1.000 | 0 | 22 | 66 | 18 | 11 | 33 | 3 | 2 | |
| `fast_cards_20ms`, 480,071 | old 1 | 0.657 | 815 | 17 | 88 | 36 | 17 | 30 | 3 | 2 | a |
| | old 2 | 0.542 | 6,189 | 18 | 84 | 36 | 16 | 26 | 3 | 2 | a, e |
| | old 3 | 0.705 | 3,186 | 18 | 85 | 34 | 16 | 30 | 3 | 2 | a, b |
| | new 1 | 0.918 | 248 | 17 | 74 | 31 | 15 | 24 | 2 | 2 | a |
| | new 2 | 0.887 | 1,000 | 17 | 85 | 36 | 17 | 27 | 3 | 2 | a |
| | new 3 | 0.913 | 1,086 | 17 | 74 | 32 | 14 | 24 | 2 | 2 | a |
| `fast_cards`, 120,077 | old 1 | 0.830 | 0 | 48 | 230 | 42 | 25 | 145 | 10 | 8 | |
| | old 2 | 0.823 | 0 | 48 | 236 | 43 | 26 | 148 | 11 | 8 | |
| | old 3 | 0.846 | 0 | 48 | 229 | 42 | 25 | 142 | 11 | 8 | |
| | new 1 | 0.975 | 0 | 46 | 170 | 37 | 20 | 96 | 9 | 7 | |
| | new 2 | 0.974 | 0 | 43 | 177 | 37 | 21 | 101 | 10 | 8 | |
| | new 3 | 0.973 | 0 | 46 | 180 | 38 | 21 | 102 | 11 | 8 | |

The broken [rules](../src/lab/check/README.md#promises) are (a) `refused_without_cause`, (b) `refused_by_client_stall`, (c) `refused_by_worst_fault`,
(d) `late_by_client_stall` and (e) `hard_limit_falsely_named`.

## The ceilings

Each entry is requests a second on one core, and then µs of that core for a request. *Cut off* means that the 210 s ended before the search did.

| run | HAProxy, unary | gateway | matcher | host | gateway, unary |
| --- | --- | --- | --- | --- | --- |
| old 1 | 14,324; 69.6 | 134,664; 5.8 | 57,200; 7.0 | 61,558; 13.1 | cut off |
| old 2 | 15,614; 63.9 | 155,161; 5.5 | 57,078; 8.1 | 69,817; 10.1 | cut off |
| old 3 | 12,278; 81.3 | 123,630; 6.6 | 60,485; 9.3 | 57,235; 12.7 | 53,152; 13.8 |
| new 1 | 14,318; 69.7 | 169,039; 5.5 | 135,937; 5.8 | 77,252; 10.0 | 85,855; 11.0 |
| new 2 | 12,760; 78.0 | 141,949; 6.2 | 129,690; 5.8 | 89,544; 9.2 | 54,182; 13.2 |
| new 3 | 11,477; 86.9 | 154,396; 5.7 | 121,144; 6.0 | 87,504; 9.4 | cut off |

HAProxy is the same program in all six, and its best run is 36% above its worst. So this measure is noisy, even with little stolen.

## What the runs show

- Share rose far beyond the old range in `many_sites`, `fast_cards_20ms` and `fast_cards`, and by 0.003 in `bidder`.
- By medians, a matcher carries 2.3 times as much, and a host 1.4 times. At its ceiling the old matcher used 40 to 56% of its core, and the new one uses 73 to 78%.
- The gateway's median rose by 15%, but lies inside the old range, so no gain is shown. Unary calls have too few runs to compare.
- A request of `bidder` costs what it did. That scenario refused 3 to 5 requests where it had refused 0 to 2, and the p99 of `many_sites` rose by 1 to 2 ms.
- Eight of the fifteen new runs break `refused_without_cause`, against nine old ones. `wide_hosts` and `fast_cards_20ms` have no fault, and still refuse up to 0.5%
  and 0.2% of their requests. These runs did not look for the cause.
