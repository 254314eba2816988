# One machine at 50 ms

How much does one machine carry at 50 ms, with prices on and its callers beside it? The aim is 500,000 requests a second, with none late and at most 100 in a million refused.
**It was missed, and so was 378,000, the lowest rate tried.** The highest rate that passes was not found.

## Method

Old is e2b7e92 (0.3.0). New is 377637e2, with the lab changed to place hosts beside their matchers. It predates the work on a host's instructions (ea8d36f7 to 7934bc54) and on shards (7d33e659).
They took turns, old first, three times, on a shared 32-core AMD EPYC virtual machine. Both were GCC release builds without `-Werror`, each judged by its own checker.
`bench/main_job.py` played real processes with emulated lanes, at each scenario's full length and own seed. No run was left out, and lists are in the order of the turns.

**Only the first turns were quiet.** The cores waited for the hypervisor for 0.1%, 27% and 5.9% of the old turns, and 0.2%, 6.0% and 5.8% of the new ones.
"Stolen" is in seconds, summed over all 32 cores during a run and its check. No answer was lost.

## Alone on 32 cores

`scenarios/scale/one_machine.toml` sends 504,000 requests a second for 15 s. The other rates scale `--traffic` and `--hosts` by 0.75 and 1.25.
The roles' columns are µs a request. A refusal is cheap, so they fall as refusals rise. Coordinators took 1 to 3 more, the store 1, and scoring 0 to 4.

| build, requests a second | share | refused | late | p99 ms | caller | gateway | matcher | host | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| new, 378,000 | 0.399 | 399,336 (7%) | 1 | 44 | 11 | 16 | 14 | 22 | 3 |
| | -0.339 | 1,182,536 (21%) | 1 | 44 | 12 | 16 | 13 | 16 | 30 |
| | -1.511 | 3,642,921 (64%) | 67 | 44 | 13 | 19 | 11 | 12 | 87 |
| new, 504,000 | -1.403 | 4,536,860 (60%) | 15 | 45 | 13 | 17 | 10 | 11 | 10 |
| | -1.984 | 6,946,209 (92%) | 70,663 | 72 | 10 | 13 | 6 | 5 | 193 |
| | -1.784 | 6,274,832 (83%) | 2,623 | 48 | 11 | 16 | 8 | 7 | 106 |
| new, 630,000 | -1.718 | 7,626,973 (81%) | 100 | 45 | 14 | 17 | 7 | 7 | 1 |
| | -1.770 | 8,012,844 (85%) | 0 | 45 | 14 | 17 | 7 | 6 | 8 |
| | -1.938 | 8,588,764 (91%) | 10,604 | 56 | 13 | 15 | 6 | 5 | 79 |
| old, 504,000 | -1.119 | 5,091,782 (67%) | 0 | 45 | 18 | 15 | 8 | 8 | 1 |
| | -1.945 | 6,540,156 (87%) | 5,513 | 62 | 17 | 13 | 6 | 5 | 111 |
| | -1.954 | 6,811,528 (90%) | 36 | 44 | 16 | 13 | 6 | 5 | 114 |

Every run broke `refused_without_cause` and `optional_share_while_refusing`, and each with a late answer broke `late`. Eight also broke a rule on callers' stalls.

## Side by side on 12 cores each

`many_sites`, `accelerators` and `heavy_baselines` ran on one set of cores, and the rest on another. An asterisk marks `refused_without_cause`.
A question mark is a figure that was cut from the output; both such runs broke `late`.

| scenario | build | share | refused | late | µs a request | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| `bidder` | old | 0.968, ?, 0.873 | 3, 308,071\*, 888\* | 0, ?, 0 | 401, 225, 369 | 7, 974, 213 |
| | new | 0.976, 0.955, 0.945 | 0, 182\*, 231\* | 0, 0, 0 | 242, 318, 311 | 1, 229, 204 |
| `many_sites` | old | 0.776, ?, 0.773 | 14,271\*, 275,704\*, 14,381\* | 0, ?, 0 | 881, 544, 842 | 7, 799, 213 |
| | new | 0.973, 0.947, 0.951 | 34\*, 320\*, 316\* | 0, 0, 0 | 695, 698, 681 | 1, 220, 203 |
| `wide_hosts` | old | 1.000, -0.863, 1.000 | 2,595\*, 237,946\*, 10,350\* | 0, 0, 0 | 78, 61, 82 | 0.1, 165, 0.0 |
| | new | 0.997, 1.000, 1.000 | 0, 10\*, 0 | 0, 0, 0 | 56, 64, 63 | 0.1, 3, 0.1 |
| `fast_cards_20ms` | old | 0.644, -0.570, 0.546 | 3,284\*, 212,957\*, 14,951\* | 0, 105, 0 | 86, 74, 95 | 0.1, 156, 0.4 |
| | new | 0.891, 0.835, 0.902 | 106\*, 1,813\*, 336\* | 13, 0, 0 | 78, 84, 81 | 0.4, 13, 0.2 |
| `fast_cards`, gRPC ranker | old | 0.845, 0.225, 0.658 | 0, 15,642\*, 0 | 0, 0, 0 | 234, 188, 237 | 0.1, 124, 0.3 |
| | new | 0.969, 0.968, 0.970 | 0, 0, 0 | 0, 0, 0 | 194, 199, 191 | 0.3, 2, 0.1 |
| `accelerators`, first turn | old | 0.936 | 0 | 0 | 237 | 0.3 |
| | new | 0.950 | 0 | 0 | 214 | 0.8 |
| `heavy_baselines`, second turn | old | 0.569 | 6,682\* | 1 | 1,359 | 620 |
| | new | 0.901 | 0 | 0 | 1,035 | 27 |

The only other rule that a new run broke is `late`, in the first `fast_cards_20ms`. Old runs broke further rules in all of the second turn, in each `many_sites` and in the third `bidder`.

## What the runs show

- The best run answered 351,000 requests a second. It spent 70 µs on a request, callers included, which is about 26 cores. At that cost 500,000 would need 35 cores.
- More load gave fewer answers: 351,000, 201,000 and 122,000 a second in the quiet turn. Callers and gateways cost about 30 µs a request however many are refused, or 19 cores at 630,000. That probably starves matchers and hosts, but no profile was taken.
- `fast_cards_20ms` had 13 late answers with little stolen. [The last comparison](speed-with-leases.md) had none. All three runs refuse over 100 in a million, and two are under 0.90.
- No gain over the last comparison shows. In the quiet turn, `bidder` (242 µs), `many_sites` (695), `fast_cards_20ms` (78) and the gRPC ranker (194) cost 1% to 5% more than its highest runs. The machine differs, and 0.3.0 was also 1% to 2% dearer on two of them.
- With over 200 s stolen, about 8% to 10% of the machine, `bidder` and `many_sites` lost 2 to 3 points and had nothing late.
