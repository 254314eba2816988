# Figures from before 0.5.0

These stood in the manual at release 0.5.0, but had not been measured on its code. [The results](../docs/results.md) have those that were, and define the columns.
The figures for 50 ms, the two large fleets, loss of power, fast hosts, each role's ceiling and ONNX files date from between 0.3.0 and 0.4.0. The manual gave the others as those of 0.2.0.
Unless a section says otherwise, the ranker, the value model and the hardware are Fennel's stand-ins, estimates are exact and calls are free. Real runs use mutual TLS on AMD EPYC
virtual machines, and *stolen* is the share of processor time that the hypervisor took. [Still earlier figures](earlier-figures.md) have a page of their own.

## Products

Eight [products](../docs/products.md), with deadlines of 40 to 180 ms, share 28 hosts in two regions. Each class holds only some of them. One product turns six times as valuable for a while,
and later one region loses all hosts that hold it. Three runs of a minute, on real processes and 12 cores of a busy virtual machine, got 0.996, 0.997 and 0.995 of the optimum.
Of 336,000 requests they refused 0, 4 and 35, and one answer of the last was late. Each run's refusals came within one span of 35 ms or less, in which the load generators stalled too.

## Handoffs and warm hosts

The table shows how many hosts deliver the same worth above the baselines, with [handoffs](../docs/handoffs.md) or [warm hosts](../docs/warm-hosts.md). It is simulated, with one seed.

| fleet | feature | hosts | to match Tariff without it | to match `simple-hashed` |
| --- | --- | --- | --- | --- |
| Every class holds every model (`scenarios/platform/optional_handoffs.toml`, for 20 s). | handoffs | 46 | 40 | 37 |
| Four fifths of the users return, and a warm stage costs a third. | warm hosts | 48 | 40 | not measured |
| Six products with caches, through a cut and the loss of a region. | handoffs | 40 | 21 | under 21 |
| The same. | both | 40 | not measured | 16 |

In the last fleet, 14 of the 40 hosts are accelerators without a first stage, which only handoffs can use. To find such a figure, compare the `lift` of runs like these:

    tariff lab simulate scenarios/platform/optional_handoffs.toml --seed 201 --allocator simple-hashed
    tariff lab simulate scenarios/platform/optional_handoffs.toml --seed 201 --hosts 0.8

On real processes and 12 cores, fleets with one of the features got over 0.99 of the optimum, and refused nothing. In [four runs](speed-with-leases.md#leases-against-the-ledger), the six products got 0.980 to 0.982,
and 0.884 to 0.931 in the worst 3 s, where the aim is 0.90. One run refused 8 of 640,000 requests with no fault to excuse it, and the others none. On a machine half again as slow, two earlier runs refused 0.8% and 1.5%.

## Real processes

Each run has one machine, with emulated round trips. `herding` puts 100 gateways on it too, which can fill it and stall the callers.
Its row for Tariff includes 26 late answers in one run. The machines differ in speed and each run had its own, so that row and `simple`'s do not compare.

*Real processes and emulated lanes on 8 cores (AMD EPYC), at most 1.6% stolen, with seeds 201, 202, 203.*

| scenario | share of optimum | worst 3 s | goodput | refused | p50 ms | p99 ms | region spend peak | region spend low | host spend low | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 0.997 | 0.994 |  | 0 | 24–25 | 105–107 | 1.03 | 0.97 | 0.99 | nothing |
| `steady`, by `simple` | 0.995–0.996 | 0.992–0.993 |  | 0 | 24–25 | 112–114 | 1.03 | 0.95–0.97 | 0.98–0.99 | nothing |
| `uneven` | 0.994–0.995 | 0.990–0.991 |  | 0 | 24–27 | 132–135 | 1.03 | 0.95–0.96 | 0.97 | nothing |
| `uneven`, by `simple` | 0.976–0.978 | 0.937–0.948 |  | 0 | 21–22 | 114–115 | 1.03 | 0.94–0.95 | 0.92–0.96 | nothing |
| `herding` | 0.767–0.983 | 0.436–0.911 |  | 3–9136 | 27–60 | 130–157 | 1.03 | 0.60–0.89 | 0.82–0.96 | `late`, `optional_share_while_refusing`, `refused_by_client_stall`, `refused_without_cause` |
| `herding`, by `simple` | 0.966–0.969 | 0.928–0.933 |  | 0–231 | 18–23 | 115–120 | 1.03 | 0.64–0.72 | 0.83–0.88 | `refused_without_cause` |
| `region_loss` | 0.990–0.993 | 0.901–0.962 |  | 0–13 | 23–26 | 128–129 | 1.03 | 0.93–0.94 | 0.98 | `refused_without_cause` |
| `region_loss`, by `simple` | 0.966–0.972 | 0.856–0.906 |  | 0–147 | 23–26 | 129–133 | 1.03 | 0.78–0.91 | 0.90–0.98 | `refused_without_cause` |
| `further/bursts` | 0.990–0.992 | 0.949–0.966 |  | 0 | 28–29 | 136–141 | 1.03 | 0.76–0.80 | 0.94–0.95 | nothing |
| `further/bursts`, by `simple` | 0.957–0.960 | 0.746–0.795 |  | 0 | 24 | 151–152 | 1.03 | 0.29–0.35 | 0.85–0.87 | nothing |

In [three runs with leased budgets](speed-with-leases.md#leases-against-the-ledger), at the files' own seeds, `steady` got 0.996 and `region_loss` 0.989 to 0.991, with nothing refused or broken.

In 0.2.0, `herding` follows how full its machine is. These are eight more runs, of seeds 202 and 203, on eight machines with at most 1.1% stolen. Each has 405,000 requests.

    tariff lab run scenarios/herding.toml --seed N --out run && tariff lab check run/scenario.toml run

| the machine's cores are busy | runs | share of optimum | refused | late | late by the caller's own stall | work run twice, worst 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| 35–64% | 2 | 0.996 | 0 | 0 | 0 | up to 0.4% |
| 81–87% | 4 | 0.941–0.971 | 417–1,603 | 0 | 13–60 | 2.5–3.5% |
| 94% | 2 | 0.680, 0.862 | 17,051, 4,571 | 16, 1 | 645, 166 | 2.9–3.2% |

All 17 late responses were to requests from a run's first 0.3 s.

## Herding on old prices

In `herding`, one region's users leave and later return. Here it has 4,000 simulated gateways and ten times the hosts. Under
`stale-prices` the gateways' plans and prices are 5 s old, and under `stale-everything` so are the counts that drive recalls.

*Excess* is how far a region's inflow is above its settled level before it first comes down to it. *Overshoot* is the same from then on, and
is where a herd would show. *Chance* is the standard deviation of one second's arrivals.

*Simulated, with seed 201.*

| allocator | the region | excess until routes follow | overshoot | chance | price swing in seconds 0-8, 8-16, 16-24 |
| --- | --- | --- | --- | --- | --- |
| `tariff` | turns cheap | 2.3% | 2.1% | 1.1% | 13%, 6%, 4% |
| `tariff` | users return | 1.4% | 1.7% | 0.8% | 8%, 3%, 4% |
| `stale-prices` | turns cheap | 11.3% | 2.7% | 1.1% | 70%, 4%, 4% |
| `stale-prices` | users return | 2.1% | 1.5% | 0.8% | 9%, 4%, 4% |
| `stale-everything` | turns cheap | 11.0% | 1.7% | 1.1% | 70%, 6%, 4% |
| `stale-everything` | users return | 30.7% | 1.8% | 0.8% | 65%, 3%, 5% |
| `naive`, at the usual size | turns cheap | 32.6% | 7.1% | 3.0% | 82%, 14%, 6% |
| `naive`, at the usual size | users return | 0.0% | 6.6% | 2.6% | 39%, 48%, 25% |

## Under pressure

    tariff lab run scenarios/pressure/one_region.toml --squeeze CORES,20,30 --out run

The fleet uses 3.4 to 4.4 cores, and is held to fewer for ten seconds, of which the first is not counted. For these runs a script set the
processes' affinity in place of the flag, and kept the callers on other cores. No answer was late, and all requests were served from a second after the squeeze.

| requests served | on 3 cores | on 2 | on 1 |
| --- | --- | --- | --- |
| with 0.1% stolen | 97% | 94% | 48% |
| with 4% | 96% | 90% | 45% |
| with 11% | 96% | 84% | 28% |

| `tariff lab run scenarios/… --out run` | machines | runs | stolen, worst machine | share of optimum | refused in a run | work run twice, worst 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| `pressure/stalled_region_loss.toml` | one of 8 cores | 2 | 0.1% | 0.984, 0.986; worst 3 s 0.955, 0.958 | 0 | 1.2–1.4% |
| `pressure/stalled_machines.toml` | 24 of 4 cores, callers apart | 3 | 18–34% | 0.967–0.980 | 14–40 of 4 million | 1.2–2.0% |
| `further/short_deadline.toml` | 6 of 4 cores, callers apart | 3 | 3–10% | 0.948–0.965 | 0 | up to 0.2% |

In each of the last two rows, the best run had `kernel.sched_autogroup_enabled=0`. One answer in all these runs was late, by 3.5 ms, on a caller's machine
with 16% stolen. Up to 15 more in a run were late by no more than the caller's own stall.

## Restarts and failing hosts

    tariff lab run scenarios/NAME.toml --seed N --out run && tariff lab check run/scenario.toml run

Seeds 16 to 18, with emulated lanes on 5 cores of a busy machine, and at most 0.6% stolen. No run broke a promise, though up to 77 answers were late by the callers' own stalls.

| scenario | figure | real processes | simulated |
| --- | --- | --- | --- |
| `dark_restarts` | share of optimum | 0.888–0.896 | 0.918–0.926 |
| the same without its first event, so with the store up | share of optimum | 0.880–0.900 | 0.916–0.925 |
| `capped_churn`: baselines overfill a cap, and half of the hosts fail every 2 s | goodput | 1.000–1.003 | 0.996–1.001 |

## The whole fleet

The whole of Fennel is 30,000 host processes at 1.5 million requests a second, run by the [commands for several machines](../src/lab/README.md#on-several-machines).
`fennel.toml` plays 225 million requests through a budget cut and the loss and return of a region. It ran on 148 machines of 8 cores: 132 with 227 hosts each, from
`make tuned`, and 16 for callers. Round trips between regions are emulated.

| seed | share of optimum; worst 3 s | median; p99, ms | refused | late; by the caller's own stall | stolen: median, worst machine |
| --- | --- | --- | --- | --- | --- |
| 9601, before a fix to its first second | 0.990; 0.898 | 45; 134 | 33,501 | 41; 43 | 0.8%, 11% |
| 9602 | 0.988; 0.910 | 45; 134 | 7,614 | 2; 399 | 1.3%, 34% |
| 9603, with three starved machines replaced | 0.990; 0.912 | 46; 135 | 422 | 0; 1 | 1.4%, 25% |

Nothing was lost, no version fell, and no second passed 1.05 of a budget. The cut reached the last host within 0.15 s. A request took 255 to 258 µs of processor time in all, without scoring.

**All three runs fail the checker** for their refusals, and two for late answers too. The first refused 32,600 in its first second. The second's two late answers, and 7,333 of its refusals, came from one machine of callers while it lost 15 to 44% of each second.
The worst 3 s, and 403 of the third run's refusals, are the region's return: a machine takes nearly 2 s to start its hosts.
[The journal](scaling-out.md#the-full-runs) has more on each.

## Six sites at 50 ms

`scenarios/scale/six_sites.toml --hosts 2 --traffic 2` ran once on [12 machines](../src/lab/README.md#on-several-machines) of 8 cores, with emulated lanes and round trips, shortly before the last changes to routing.
It peaks at 505,000 requests a second under a cap, and then loses a site. The median machine had 9% of its time stolen, and the worst 22%. **The run fails the checker.**

| | measured | aim |
| --- | --- | --- |
| share of optimum; worst 3 s | 0.81; 0.46 | 0.95 |
| refused, of 15.7 million | 2.5%, and 1% before the site's loss | 0.01% |
| late; more by a caller's own stall | 283; 1,427 | none |
| lost requests, lost changes, fallen versions | none | none |
| spend peak of a host; of the fleet | 1.04; 1.00 | 1.05 |
| µs a request: caller, gateway, matcher, host, control plane | 8, 12, 15, 44, 3 | |

By calculation, 10 million requests a second would keep about 820 cores busy without scoring. No larger size was run, so growth in proportion to machines is untested.

## Loss of power

Three machines each run `bench/power_loss/victim.sh`: a store member, a coordinator and a matcher. A fourth runs `bench/power_loss/witness.py`, which sends 2,000 requests a second and keeps changing a cap.
In one run of 65 s, one virtual machine lost power, and then all three did twice, for 2 s each time. Writes that were not synced were dropped.

None of 213 acknowledged changes was lost, no version fell in 675 sampled answers, and no answer was late or lost. Service stopped for 2.1, 4.6 and 5.2 s, which refused 22,567 of 129,875 requests. Spend was not checked.

## The cost of a request

    tariff lab run scenarios/steady.toml --duration 30 --seed 311 --out run      # see run/costs.csv

On one 8-core machine with under 1% stolen, a request takes 339 to 351 µs of processor time on its host, without scoring, 162 to 170 µs in
matchers and 175 to 184 µs in gateways. Most of that is wake-ups, so a busy cell pays less. With cells of 100 hosts at 5,000 requests a second
each, on 8 cores of a faster machine, it is 179 to 190 µs, 50 to 54 µs and 22 to 24 µs, at a median of 31 ms.

Beside HAProxy 2.6, with 16-lane hosts, three runs on 8 cores with at most 0.1% stolen:

    tools/install-packages bench/forwarding/packages.txt && make everything
    PYTHONPATH=tests/e2e /usr/bin/python3 bench/forwarding/run.py --hosts 8 --lanes 16 --rate 6400 --seconds 3 --batch-us 700 --payload-bytes N

| payload | HAProxy, µs | gateways and matchers, µs | ratio, run for run | ratio with `--idle` |
| --- | --- | --- | --- | --- |
| 2 KiB | 160–170 | 108–120 | 0.68–0.71 | 0.52–0.66 |
| 32 KiB | 289–298 | 191–203 | 0.66–0.68 | 0.53–0.63 |

`--idle` makes scoring all but free. The median is then 2.3 to 2.6 ms, which is 1.8 ms over HAProxy's at 2 KiB. At 32 KiB HAProxy's one thread is full.

At 2,500 requests a second of 256 KiB (`--hosts 4 --rate 2500 --callers 1 --haproxy-buffer 65536`), the client library gets 96 to 100% answered
through two gateways, and refuses the rest in about 30 ms. Unary calls to one gateway get about a third to two thirds answered. None is late on a quiet machine.
In some runs hundreds or thousands count as `failed`: the benchmark's client stalls, or closes its own connection at 64 MiB unsent.

## Fast hosts

    taskset -c 0-11 bench/main_job.py scenarios/fast/{bidder,many_sites,wide_hosts,fast_cards_20ms}.toml \
        'scenarios/fast/fast_cards.toml --grpc-ranker stream'

These fleets take 10,000 to 40,000 requests a second, with deadlines of 20 to 55 ms. Calls cost time in `bidder` and both `fast_cards`. Each range is three runs of real
processes with emulated lanes, on 12 cores of a shared 32-core virtual machine. The two versions took turns, each judged by its own checker.
The first turns, with at most 0.2% stolen, stand before the ranges. **The others had about 6% stolen, and one of 0.3.0 had 27%.** That one is left out here, and [the journal](one-machine.md) has every run.
Processor time is that of all the fleet's roles, without scoring. The last two rows are slower fleets, with one run each.

| scenario | share of optimum | in 0.3.0, two runs | refused | in 0.3.0 | µs a request | in 0.3.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `bidder`: 1 million requests, with faults | 0.976 (0.945–0.976) | 0.968, 0.873 | 0 (0–231) | 3, 888 | 242 (242–318) | 401, 369 |
| `many_sites`: 501,000, with faults | 0.973 (0.947–0.973) | 0.776, 0.773 | 34 (34–320) | 14,271, 14,381 | 695 (681–698) | 881, 842 |
| `wide_hosts`: 480,000 | 0.997 (0.997–1.000) | 1.000, 1.000 | 0 (0–10) | 2,595, 10,350 | 56 (56–64) | 78, 82 |
| `fast_cards_20ms`: 480,000 | 0.891 (0.835–0.902) | 0.644, 0.546 | 106 (106–1,813) | 3,284, 14,951 | 78 (78–84) | 86, 95 |
| `fast_cards`, behind a gRPC ranker: 120,000 | 0.969 (0.968–0.970) | 0.845, 0.658 | 0 | 0 | 194 (191–199) | 234, 237 |
| `accelerators`: 682,000 | 0.950 | 0.936 | 0 | 0 | 214 | 237 |
| `heavy_baselines`: 195,000, in the second turn | 0.901 | | 0 | | 1,035 | |

No answer was lost, but **13 were late in one run of `fast_cards_20ms`. Nine of this version's 17 runs fail the checker** for `refused_without_cause`: all of `many_sites` and
`fast_cards_20ms`, two of `bidder`, and one of `wide_hosts`. With 0.3.0, seven of these 11 fail.
At [an earlier commit](speed-with-leases.md), with `--traffic 0.001`, the ten sites of `many_sites` used 1.01 to 1.08 cores, against 1.51 to 1.92 in 0.3.0.

## One machine at 50 ms

    S=scenarios/scale/one_machine.toml
    TMPDIR=/dev/shm bench/main_job.py "$S --traffic 0.75 --hosts 0.75" $S "$S --traffic 1.25 --hosts 1.25"

Here the whole fleet and its callers share 32 cores for 15 s, with prices on and emulated lanes. The aim is 500,000 requests a second, with none late and at most 100 in a million refused.
**Every run misses it and fails the checker, even at 378,000.** No lower rate was tried. The runs were made in the same turns as those above, so only the first of each three had a quiet machine.

| requests a second | thousands answered a second | refused | late | share of optimum |
| --- | --- | --- | --- | --- |
| 378,000 | 351, 299, 135 | 7%, 21%, 64% | 1, 1, 67 | 0.40, -0.34, -1.51 |
| 504,000 | 201, 41, 86 | 60%, 92%, 83% | 15, 70,663, 2,623 | -1.40, -1.98, -1.78 |
| 630,000 | 122, 96, 57 | 81%, 85%, 91% | 100, 0, 10,604 | -1.72, -1.77, -1.94 |
| 504,000 in 0.3.0 | 164, 68, 50 | 67%, 87%, 90% | 0, 5,513, 36 | -1.12, -1.95, -1.95 |

In the best run a request took 70 µs: 11 in its caller, 16 in a gateway, 14 in a matcher, 22 in a host, 4 in scoring, and 3 in coordinators and the store.
[The journal](one-machine.md) names the commit and has every run.

## Each role's ceiling

    tools/install-packages bench/forwarding/packages.txt && make everything
    PYTHONPATH=tests/e2e taskset -c 16-27 /usr/bin/python3 bench/forwarding/ceiling.py --repeats 2 haproxy gateway matcher host gateway:unary

The ceiling is the highest rate that one process carries on one core for two runs of 2 s, with under 0.1% refused and none late, failed or lost. Requests have no payload, and scoring is
all but free. Callers use the client library unless the row says unary. Each entry is the median and range of three searches, made on 12 cores at [an earlier commit](speed-against-0.3.0.md) than the runs above.

| one core of | thousands of requests a second | in 0.3.0 | µs a request at that rate | in 0.3.0 |
| --- | --- | --- | --- | --- |
| a gateway | 154 (142–169) | 135 (124–155) | 5.7 (5.5–6.2) | 5.8 (5.5–6.6) |
| a matcher of 5 hosts | 130 (121–136) | 57 (57–60) | 5.8 (5.8–6.0) | 8.1 (7.0–9.3) |
| a host | 88 (77–90) | 62 (57–70) | 9.4 (9.2–10.0) | 12.7 (10.1–13.1) |
| a gateway, unary: two searches, and one of 0.3.0 | 54, 86 | 53 | 13.2, 11.0 | 13.8 |
| HAProxy, unary, in the same turns | 12.8 (11.5–14.3) | 14.3 (12.3–15.6) | 78 (70–87) | 70 (64–81) |

HAProxy is the same program in both columns, so its row shows the noise. The gateway's gain lies within that noise. The other three unary searches ran out of time.

These three runs of each version, with `--repeats 1 --rates RATE`, were made at [an earlier commit](speed-with-leases.md) than those of the fast hosts.

| one core of | requests a second | µs a request | in 0.3.0 | p99 ms | in 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| a gateway | 100,000 | 4.6–6.6 | 6.1–7.6 | 12–54 | 45–133 |
| a matcher | 40,000 | 7.8–9.5 | 6.9–8.7 | 17 | 36–38 |
| a host | 40,000 | 10.4–14.5 | 10.8–20.3 | 13–16 | 32–51 |
| a gateway, unary | 40,000 | 15.7–21.6 | 18.8–23.4 | 12–15 | 24–36 |
| HAProxy, unary | 8,000 | 111–115 | 112–121 | 1.9–2.4 | 2.3–3.4 |

## Real rankers

    tariff lab run scenarios/hosts/threads.toml --real-cpu --out run
    make everything && build/bench/bare-host --lanes 8 --rate 400

`bare-host` only moves the same bytes and wakes the same threads. The two ran alternately on 8 cores.

| scenario in `hosts/`, and flag | `bare-host` flags | share of optimum | the host's own µs a request | bare | stolen |
| --- | --- | --- | --- | --- | --- |
| `threads`, `--real-cpu`: 8 lanes fill the machine | `--lanes 8 --rate 400` | 0.991–0.995 | 331, 380, 474 | 271, 223, 327 | 0.3% |
| `sixteen_threads`, `--real-cpu`: 800 a second | `--request-ms 7` | 0.995, 0.986, 0.961 | 313, 325, 382 | 235, 266, 249 | 1% |
| `remote`, `--grpc-ranker stream`: 16 lanes, 800 a second | `--ranker unix` | 0.990–0.993 | 425, 457, 430 | 330, 326, 319 | 4% |

On a faster machine with nothing stolen, `remote` took 257 to 266 µs.

Whole fleets on one machine, with 8 cores for emulated lanes and 16 for gRPC rankers. Each range is three runs, with under 3% stolen, and none was refused or late.

| share of optimum | emulated | `--grpc-ranker stream` | `--grpc-ranker unary` |
| --- | --- | --- | --- |
| `costly_calls` | 0.981–0.982 | 0.982–0.983 | 0.957, one run |
| `accelerators` | 0.922–0.926 | 0.910–0.920 | |

Two hosts of four real lanes, held to two cores by `taskset`, answer 592 to 597 of 650 requests a second, and 575 to 599 of 1,300 (2 to 3% stolen).

## Model files

    make onnx && PATH=$PWD/build/bin:$PATH /usr/bin/python3 bench/models/run.py /tmp/bench --seconds 6

Each request has 400 candidates of 17 features. The larger network takes `--widths 512 256 128 --lanes 6`. Each range is three runs on 12 cores of a busy
AMD EPYC virtual machine, built with Clang, and every request was answered. The lanes' time includes filling the tensors, about 2% of the smaller network's.

| hidden layers | requests a second | µs a request in lanes | the host's other µs | added |
| --- | --- | --- | --- | --- |
| 256, 128 | 30 | 440–490 | 704–863 | 151–177% |
| 256, 128 | 3,000 | 305–348 | 145–224 | 48–64% |
| 512, 256, 128 | 30 | 1,412–1,418 | 794–998 | 56–71% |
| 512, 256, 128 | 3,000 | 1,310–1,351 | 242–310 | 18–23% |

The aim was under 15%, which these models miss. The largest part of the rest is the kernel's, mostly for waking threads.

## Learning

`tariff lab run scenarios/NAME.toml --out run`, three seeds on 8 cores with at most 5% stolen. No request was refused or late.

| scenario | share |
| --- | --- |
| `cold_start`: no value model; a minute of late, noisy outcomes for a fifth of the answers; a region dies | 0.981–0.985 |
| `noisy_model`: the same outcomes; a model that errs on each request, and later about one scorer | 0.984–0.986 |
| `steady`: an exact model | 0.9957–0.9962 |
| `steady` with `--allocator no-learning` | 0.9953–0.9962 |

## MovieLens

[Trained models on real data](../examples/movielens/README.md), served from ONNX files as two products, with the large model on a host of its own: `examples/movielens/run FOLDER --rates 200 400 800 --seconds 4`.
Each entry is NDCG@10 over both products, from one run on 12 cores of a busy machine. Tariff was compared with two to five pins, some with a different depth for each product.

| requests a second | 200 | 400 | 800, twice, with the machine busier |
| --- | --- | --- | --- |
| Tariff | 0.282 | 0.280 | 0.251, 0.248 |
| the best of those pins | 0.281 | 0.275 | 0.246, 0.246 |

With `--no-qualities --learn SECONDS --rates 400 800 1600`, the fleet is told nothing and learns from reported NDCG. Each row is three runs of release 0.2.0, whose example had only the product `picks`, and a ranker in Python.

| requests a second | seconds of outcomes | learned | the best pin | learned over that, run by run |
| --- | --- | --- | --- | --- |
| 400 | 120 | 0.369–0.373 | 0.365 | +1.0% to +2.4% |
| 400 | 30 | 0.362–0.368 | 0.361–0.365 | -0.9% to +1.8% |
| 800 | 30 more | 0.348–0.363 | 0.324–0.340 | +6.7% to +7.2% |
| 1,600 | 30 more | 0.327–0.340 | 0.311–0.326 | +4.2% to +5.5% |

## The store

    taskset -c 0-2 tariff lab run bench/store/busy_restart.toml --real-cpu --out run
    awk -F, 'NR == 2 { print $3 / 1e6 - 16 }' run/changes.csv

When three of five members restart beside busy hosts, the next change is acknowledged after 4.5 to 6.6 s, and 0.3 to 2% of the requests
are refused (four runs on two machines, none stolen).

## Known misses

These were measured on 0.2.0. The [known issues](../README.md#known-issues) say which bugs are still open.

- The whole fleet misses its aims of 0.95 in the worst 3 s, a median of 45 ms and one refusal in a million. Two runs had late answers.
- At ten times Fennel the planner works 2.4 to 2.6 times as hard, and the aim was twice. An operator's change then [stalls each router](tenfold.md#versions) for 10 ms or more.
- Under random faults, 0.2.0's refusals outside overload and outage were 1.5 times 0.1.0's. The aim was a tenth. In 21 of 1,000 seeds, over 5% of some ten seconds' work ran twice, and at worst 15%.
- A host behind a gRPC ranker misses the aim of 200 µs a request.
- Where calls cannot be interrupted, [the room for a slowdown](overruns.md#calls-that-cannot-be-stopped) costs share at low allowances: on one lane,
  7 points at 0.5 and 12 at 0.3, and up to 18 with shared calls (simulated).
- Where one depth just fits and the next is worth far less, Tariff gets [about a point less](real-hosts.md#a-gap-in-the-demand) than pinning that depth.
- With payloads, gateways and matchers take about two thirds of HAProxy's processor time. The aim was half.
- A caller on a saturated machine gets early refusals, and [two stalls in a row](late-callers.md#two-stalls-in-a-row) can make answers late. Real `herding` had 1 to 26 late in 3 of 11 runs, and its share fell as low as 0.68.
- Real `region_loss` refused 13 requests without cause in one of three runs.
- Beside hosts that fill their cores, the store's restart can take over 5 s, and some requests are refused.
- A region's ten-second mean can reach 1.04 of its budget while another's allowance is stranded. To hold 1.01 it would have to
  [refuse baselines below the hard limit](causes-of-refusals.md#the-ten-second-mean).
- Where baselines take about 0.85 of a divided budget, one request in 10,000 can be refused with no fault.
- Goodput in overload has been 0.75 to 0.84 where a baseline takes over a third of the deadline, and 0.77 when a region lost all its routers under a deep cut.

## Worth against compute, at f3530e7e

*Simulated, with seeds 201, 202, 203.*

![Worth against compute](worth-against-compute.png)

| for the worth of | Tariff needs this share of the hosts, by seed | the optimum needs |
| --- | --- | --- |
| `simple` | 100%, 100%, 99% | 99%, 99%, 99% |
| `dcaf` | 77%, 77%, 76% | 76%, 76%, 76% |
| `dcaf-mean-cost` | 75%, 74%, 73% | 74%, 74%, 72% |
| `fixed` | under 40%, under 40%, under 40% | under 40%, under 40%, under 40% |
| `brownout` | under 40%, under 40%, under 40% | under 40%, under 40%, under 40% |
