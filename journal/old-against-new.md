# Did the tuning help on real processes?

Most tuning was done in the simulator, which charges nothing for processor time. To see what it bought, we ran the first
commit on which `tariff lab run` worked (c9825ad) and a later one (b7298dd) alternately, three times each, with seeds 8301 to
8303. Five fleets of 100 hosts ran at once on 32 cores of an AMD EPYC. The later commit's checker judged both.

| old, then new | share of optimum | worst 3 s |
| --- | --- | --- |
| `steady` | 0.997 to 0.998; 0.995 to 0.996 | 0.993 to 0.995; 0.990 to 0.994 |
| `uneven` | 0.992 to 0.993; 0.990 to 0.992 | 0.982 to 0.985; 0.978 to 0.986 |
| `herding` | 0.994 to 0.995; 0.983 to 0.990 | 0.961 to 0.971; 0.911 to 0.943 |
| `version_skew` | 0.982 to 0.984; 0.985 to 0.986 | 0.866 to 0.871; 0.931 to 0.933 |
| `overload` | 0.931 to 0.946; 0.969 to 0.974 | 0.05 to 0.12; 0.54 to 0.57 |

The old commit's third `herding` run failed, with handshakes timing out while the virtual machine was short of processors.

| µs of CPU a request on `steady` | gateways | matchers | hosts | coordinators | store |
| --- | --- | --- | --- | --- | --- |
| old | 177 to 203 | 187 to 202 | 336 to 353 | 29 to 32 | 64 to 67 |
| new | 179 to 180 | 188 to 191 | 285 to 307 | 43 to 45 | 93 to 98 |

The bad seconds of `version_skew` and `overload` got much better, and hosts got about 14% cheaper. The routers' gain lies
within the old range. Calm scenarios lost 0.001 to 0.002, and coordinators and the store cost half as much again. `herding`
got worse, which the simulator did not show. We did not find out why; one later run with three fleets at once (9436f80) had
a worst 3 s of 0.986.

## Wrong guesses

- We sized the runs at 3 to 4 cores a fleet. Five fleets took 26 cores, so the comparison includes stalls, and the late
  answers and refusals in the table below cannot be laid wholly on the product or on the machine. Run three at once.
- We expected 1,000 hosts to fit on 32 cores, since their roles need 26. They reached a share of 0.62.
- We took HAProxy's one thread to be full at 10,000 requests a second. It was its limit of calls on a connection
  ([the loop](event-loop.md#wrong-guesses)). So the only ratio was at 5,000: 0.95 to 1.34 over four runs, and 1.00 to 1.09
  in three earlier runs on a busy machine. The aim was 0.5.
- We allowed too little time for the cost benchmarks, and two of three rounds were cut off with their output still
  buffered.

## The whole table at b7298dd

Seeds 8301 to 8303, five fleets at once on 32 cores. These late answers and refusals led to the adaptive margins
(`scaling-out.md`) and to ending requests ahead of handshakes (`event-loop.md`). `docs/results.md` has the runs after them.

| scenario | share of optimum | worst 3 s | region spend low | host spend low | refused | broken, for each seed |
| --- | --- | --- | --- | --- | --- | --- |
| `steady` | 0.995 to 0.996 | 0.990 to 0.994 | 0.985 to 0.989 | 0.997 to 0.998 | 0 | nothing |
| `uneven` | 0.990 to 0.992 | 0.978 to 0.986 | 0.973 to 0.985 | 0.994 to 0.995 | 0 | nothing |
| `herding` | 0.983 to 0.990 | 0.911 to 0.943 | 0.987 to 0.989 | 0.996 | 0 | `late` 0, 0, 1 |
| `version_skew` | 0.985 to 0.986 | 0.931 to 0.933 | 0.965 to 0.978 | 0.961 to 0.963 | 0 | `refusals_under_hard_limit` 0, 0, 2 |
| `region_loss` | 0.979 to 0.989 | 0.812 to 0.946 | 0.969 to 0.980 | 0.991 to 0.995 | 0 to 125 | `refused_without_cause` 0, 12, 110; `late` 0, 0, 16 |
| `churn` | 0.990 to 0.991 | 0.956 to 0.964 | 0.978 to 0.982 | 0.991 to 0.995 | 0 | nothing |
| `bad_estimates` | 0.993 to 0.995 | 0.966 to 0.970 | 0.984 | 0.996 to 0.997 | 0 | `late` 0, 0, 1 |
| `overload`, goodput 1.031 to 1.037 | 0.969 to 0.974 | 0.538 to 0.565 | 0.816 to 0.900 | 0.965 to 0.984 | 52661 to 52975 | `late` 16, 1, 5; `late_by_client_stall` 630, within its limit, 800 |

## Against the tag

`first-working` is commit 2b4d135, the first on which the whole of CI passed in one run. It came late, so the comparison above
uses the earlier c9825ad. We ran the tag and 9db16f8 alternately, three times each, on a 32-core AMD EPYC virtual machine with
nothing else on it. Each run was these commands, one after another, and each commit's own checker judged its fleets:

    tariff lab run scenarios/steady.toml --duration 20 --out small
    tariff lab run scenarios/steady.toml --duration 20 --hosts 10 --traffic 10 --out large
    tariff-bench --benchmark_filter='^EstimateAndMatch|^Plan/300'
    tariff lab simulate scenarios/fennel.toml --gateways 4000 --duration 3 --no-scoring --threads 32

Cells list the runs in order. All have the scenario's own seed, so they show the machine's noise and not the traffic's.
The machine shared its processors with others. Over a whole run, of 100 to 125 s, they waited 159, 158 and 19
processor-seconds with the tag, and 103, 182 and 11 with 9db16f8. The third pair is the cleanest.

### 100 hosts

| | the tag | 9db16f8 |
| --- | --- | --- |
| share of optimum | 0.9962, 0.9962, 0.9964 | 0.9970, 0.9971, 0.9968 |
| worst 3 s | 0.9944, 0.9945, 0.9948 | 0.9958, 0.9960, 0.9958 |
| late, lost, refused or broken | nothing | nothing |
| p50, ms | 45, 46, 45 | 57, 57, 57 |
| p99, ms | 126, 127, 127 | 142, 142, 143 |
| client library, µs of CPU a request | 165, 159, 150 | 147, 143, 137 |
| gateways, µs | 288, 280, 255 | 235, 234, 215 |
| matchers, µs | 251, 246, 231 | 203, 197, 189 |
| hosts without scoring, µs | 398, 383, 345 | 229, 225, 212 |
| coordinators, µs | 62, 57, 51 | 50, 49, 47 |
| store, µs | 120, 134, 121 | 128, 128, 114 |
| all of these, µs | 1,284, 1,259, 1,153 | 992, 976, 914 |

A request costs 21 to 23% less, pair for pair, and hosts about 40% less. The store did not change. The share gained under
0.001, and answers take 11 ms longer at the median and 15 ms at p99, of a deadline of 180 ms. We suppose that this is from
planning closer to the deadline (ab362ae), but did not run that commit alone.

### 1,000 hosts

| | the tag | 9db16f8 |
| --- | --- | --- |
| share of optimum | -0.587, -0.587, -0.087 | 0.999, **-0.064**, 0.994 |
| worst 3 s | -0.711, -0.669, -0.196 | 0.998, **-0.390**, 0.985 |
| refused, of 1,001,111 | 322,385; 342,879; 154,891 | 0; **199,516**; 0 |
| `late` | 124,724; 126,185; 60,413 | 0; **7,904**; 0 |
| `late_by_client_stall` | 362,334; 362,503; 218,243 | 25; **101,505**; 8 |
| rules broken | 6, 6, 6 | 0, **5**, 0 |
| client library, µs of CPU a request | 12, 12, 13 | 12, 11, 12 |
| gateways, µs | 30, 30, 32 | 28, 24, 27 |
| matchers, µs | 98, 96, 107 | 80, 86, 78 |
| hosts without scoring, µs | 334, 319, 359 | 216, 301, 210 |
| coordinators and store, µs | 39, 38, 24 | 22, 44, 23 |
| all of these, µs | 513, 495, 535 | 358, 466, 350 |

CPU is divided by all requests, refused ones too, which flatters the runs that failed.

The tag's roles take 25 to 27 of the 32 cores, and it failed every time, in the cleanest run too. 9db16f8 takes 18, and failed
once. That run broke `late`, `late_by_client_stall`, `refused_by_client_stall`, `refused_without_cause` and
`optional_share_while_refusing`; the tag's also broke `optional_work_called_baseline`. It was the run in which the machine waited
longest, and the load's own threads stalled, so we infer that it was short of processors. The wait was not measured for each
command, and we kept no logs, so that is not shown. Either way, a fleet without processors to spare does not lose a little
worth: it refuses a fifth of its requests.

### Benchmarks

| | target | the tag | 9db16f8 |
| --- | --- | --- | --- |
| estimate and match in a cell of 25 hosts, µs | 1 | 1.08, 1.08, 1.05 | 1.24, 1.43, 1.20 |
| of 100 hosts, µs | 1 | 1.08, 0.93, 0.90 | 1.50, 1.44, 1.30 |
| of 250 hosts, µs | 1 | 1.13, 1.02, 0.98 | 2.24, 1.74, 1.74 |
| a plan for 30,000 hosts, ms | 100 | 13.6, 19.4, 12.5 | 12.8, 14.2, 12.7 |
| a simulated second of the full fleet, s | 10 | 13.0, 12.2, 9.3 | 11.4, 11.6, 8.8 |

Matching got slower and misses its target, which the tag about met. It also grows with the cell now. The likely causes, from
reading the change and not from a profile, are the extra offer for [shared writes](shared-writes.md) and the test for a tight
plan in the scan of hosts (6951ae0). The loss is at most about 1 µs of the 80 that matchers spend on a request. We had gone on
quoting 1.0 µs from before those changes.

A profile then put a third of the time in the loop that prices each depth, which GCC had not vectorised. Rounding its length up
to a multiple of four did not help. `-O3 -fno-trapping-math` on that file did, with an earlier exit in the scan of hosts. Four
alternating runs on a busy machine gave 1.5 to 1.7 µs before and 0.8 to 1.3 after, with 100 hosts. Four scenarios simulate to the
same figures as before.

Planning did not change. The simulator is 5 to 12% faster pair for pair, which is less than the machine's noise, and both
commits met its target only in the cleanest pair. One earlier run, of four simulated seconds at 381d043, took 7.2 s for each.

## The tag, 0.1.0 and the rebuilt request path

We ran `first-working` (2b4d135), 0.1.0 (ca59129) and 8ed654d in turn, three times, with seeds 9401 to 9403, on a 32-core AMD EPYC
virtual machine. Each turn ran three fleets of 100 hosts at once, on 10 or 11 cores each, and each commit's own checker judged them:

    tariff lab run scenarios/NAME.toml --duration 40 --seed SEED --out run     # steady, uneven and region_loss
    tariff-bench --benchmark_filter='^EstimateAndMatch/100|^Plan/300'

Forty seconds is all of `steady`, and holds the cut of `region_loss` but not its kill. Cells list the runs in order. The hypervisor stole
much, and unevenly: the third turn is the only clean one for the last two commits, and the tag's cleanest is its first.

| | the tag | 0.1.0 | 8ed654d |
| --- | --- | --- | --- |
| stolen, % | 2.0, 31.7, 6.4 | 12.7, 10.8, 0.03 | 26.5, 1.0, 0.2 |
| `steady`: share of optimum | 0.9954, 0.9858, 0.9959 | 0.9943, 0.9965, 0.9979 | 0.9964, 0.9961, 0.9969 |
| median, ms | 45, 74, 45 | 75, 72, 73 | 29, 25, 25 |
| p99, ms | 125, 152, 137 | 149, 148, 148 | 110, 107, 107 |
| client library, µs of CPU a request | 131, 93, 130 | 40, 41, 29 | 79, 56, 54 |
| gateways, µs | 213, 188, 222 | 94, 105, 68 | 170, 135, 136 |
| matchers, µs | 210, 189, 218 | 105, 111, 78 | 166, 138, 132 |
| hosts without scoring, µs | 319, 400, 344 | 198, 199, 157 | 340, 259, 250 |
| coordinators and store, µs | 148, 170, 158 | 87, 88, 67 | 112, 85, 81 |
| all of these, µs | 1,021, 1,040, 1,072 | 524, 544, 399 | 867, 673, 653 |
| `uneven`: share | 0.9923, 0.9600, 0.9933 | 0.9924, 0.9942, 0.9958 | 0.9941, 0.9942, 0.9953 |
| median, ms | 49, 81, 46 | 76, 76, 72 | 31, 26, 25 |
| `region_loss`: share | 0.9879, 0.9036, 0.9844 | 0.9781, 0.9915, 0.9935 | 0.9912, 0.9926, 0.9942 |
| worst 3 s | 0.962, 0.667, 0.946 | 0.841, 0.966, 0.974 | 0.969, 0.974, 0.977 |
| refused, of 240,000 | 0, 1,171, 17 | 175, 0, 0 | 0, 0, 0 |
| all three: late beyond the caller's own stall | 0, 80, 0 | 0, 0, 0 | 0, 0, 0 |
| late within it | 0, 1,194, 109 | 96, 3, 1 | 0, 0, 0 |
| estimate and match among 100 hosts, µs | 0.91, 1.13, 0.90 | 1.03, 1.36, 0.85 | 1.14, 1.01, 0.96 |
| a plan for 30,000 hosts, ms | 12.1, 18.8, 12.3 | 31.7, 26.1, 19.5 | 14.8, 13.8, 13.4 |

The median is a third of 0.1.0's, and p99 is 41 ms lower. **That costs 64% more processor time** in the clean pair, and 0.001 of the share on
`steady`. These cells are small and lightly loaded, so nearly every message is a wake-up of its own. With a quarter of the machine stolen,
8ed654d refused nothing and broke no rule, while both older commits refused requests in `region_loss` with less stolen.

### Short of processors

After each turn, 0.1.0 and 8ed654d ran the fleet of `scenarios/pressure/one_region.toml` with seeds 1 to 3, three at once. A script held
gateways, matchers and hosts to fewer cores from second 20 to 30, and kept the callers on others. *Served* counts requests sent from second 21 to 29.5.

| | 0.1.0 | 8ed654d |
| --- | --- | --- |
| stolen, % | 6.3, 1.2, 0.04 | 11.0, 3.9, 0.06 |
| cores used before | 3.0, 2.5, 2.5 | 4.4, 3.6, 3.7 |
| served on 3 cores, % | 42.7, 54.7, 83.6 | 96.3, 96.3, 97.4 |
| on 2 | 15.1, 24.8, 23.8 | 84.4, 89.8, 94.1 |
| on 1 | 2.8, 4.2, 5.7 | 28.2, 44.7, 47.9 |
| late | 20, 0, 0 | 0, 0, 0 |

Both served everything from second 31. The new code uses half as much again when it can, and gives that back when it must: on the same two
cores it serves about four times as many requests.

A later commit, 4a5947c, makes a loop begin to batch sooner in a surge. It was not timed here.
