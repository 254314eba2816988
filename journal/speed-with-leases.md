# Speed with leases and handoffs

Leases have replaced the budget's ledger, and the request path has changed since [the last comparison](speed-against-0.3.0.md). Did the share hold, and what was gained?

## Method

Two commits took turns, old first, three times, on a shared 32-core AMD EPYC virtual machine. Both were GCC release builds without `-Werror`, and each was judged by its own checker.
Runs had real processes, emulated lanes, and each scenario's full length and own seed, which the changes were developed on. No run was left out, and lists are in the order of the runs.
No answer was lost or counted as late. Only 0.3.0's `many_sites` broke `late_by_client_stall`.

## Leases against the ledger

Old is 6f0f699b, and new is ec2ea5e7. The two scenarios ran side by side on 8 cores each. None refused a request or broke a rule.

| scenario | old share | new share | old worst 3 s | new worst 3 s |
| --- | --- | --- | --- | --- |
| `steady` | 0.9962, 0.9962, 0.9961 | 0.9963, 0.9961, 0.9962 | 0.992, 0.994, 0.993 | 0.993, 0.992, 0.993 |
| `region_loss` | 0.9926, 0.9921, 0.9915 | 0.9912, 0.9890, 0.9912 | 0.940, 0.930, 0.931 | 0.915, 0.914, 0.940 |

Every new run of `region_loss` is below the old range. The comparison is uneven, though: only the new runs had a third fleet beside them, and up to 0.5% stolen against none.

That fleet had six products with handoffs and caches, on 12 cores for 90 s. It resembles `scenarios/platform/everything.toml`, and is larger. Its aims are 0.95, and 0.90 in the worst 3 s.

| commit | share | worst 3 s | refused of 639,541 | stolen in the worst second | broken |
| --- | --- | --- | --- | --- | --- |
| ec2ea5e7 | 0.980 | 0.887 | 8 | 4.5% | `refused_without_cause` |
| ec2ea5e7 | 0.980 | 0.884 | 0 | 1.6% | nothing |
| ec2ea5e7 | 0.982 | 0.926 | 0 | 1.7% | nothing |
| 175e63d3, alone on its machine | 0.982 | 0.931 | 0 | 0.2% | nothing |

## Against 0.3.0

Old is e2b7e92, and new is 175e63d3. `bench/main_job.py` played the first four scenarios on 12 cores, while everything else ran on 12 others (`herding` on 8).
In each turn of 185 to 290 s, the cores waited for the hypervisor for 66, 1.9 and 7.5 s (old) and 1.7, 2.1 and 1.3 s (new) in all. **So the first old turn, with the only old `herding`, was at a disadvantage.**
An unrelated check ran on two more cores in the second new turn. An asterisk marks `refused_without_cause`, the only rule that a new run broke.

| scenario | build | share | refused | µs a request |
| --- | --- | --- | --- | --- |
| `bidder` | old | 0.966, 0.975, 0.974 | 9, 2, 0 | 413, 367, 383 |
| | new | 0.975, 0.974, 0.975 | 0, 0, 5 | 219, 239, 224 |
| `many_sites` | old | 0.742, 0.807, 0.812 | 16,243\*, 10,244\*, 9,885\* | 877, 871, 870 |
| | new | 0.972, 0.974, 0.974 | 33\*, 65\*, 52\* | 672, 675, 684 |
| `wide_hosts` | old | 1.000, 1.001, 1.000 | 5,663\*, 4,297\*, 3,847\* | 85, 77, 77 |
| | new | 0.998, 1.000, 0.996 | 0, 0, 0 | 60, 56, 56 |
| `fast_cards_20ms` | old | 0.589, 0.659, 0.607 | 4,913\*, 4,480\*, 2,899\* | 84, 84, 82 |
| | new | 0.906, 0.899, 0.911 | 99\*, 813\*, 0 | 76, 76, 73 |
| `fast_cards`, gRPC ranker | old | 0.732, 0.798, 0.789 | 0, 0, 0 | 270, 225, 229 |
| | new | 0.974, 0.973, 0.971 | 0, 0, 0 | 166, 171, 185 |
| `herding`, first turn | old | 0.917 | 3,006\* | 1,034 |
| | new | 0.995 | 1\* | 797 |
| `accelerators`, second turn | old | 0.938 | 0 | 238 |
| | new | 0.949 | 0 | 217 |
| `heavy_baselines`, third turn | old | 0.894 | 0 | 1,022 |
| | new | 0.903 | 0 | 977 |

With `--traffic 0.001 --duration 15`, `many_sites` used 1.92, 1.51 and 1.67 cores (old) and 1.08, 1.03 and 1.01 (new), by `usage.csv` from the fourth second on.
Of the new median, the store has 0.39, coordinators 0.33, gateways 0.16, matchers 0.12 and hosts 0.03.

`bench/forwarding/ceiling.py ROLE --repeats 1 --rates RATE` loaded one core of each role for 2 s. It did not search for the ceilings.

| role, requests a second | old µs | new µs | old p99, ms | new p99, ms |
| --- | --- | --- | --- | --- |
| gateway, 100,000 | 7.1, 7.6, 6.1 | 4.6, 6.6, 6.4 | 73, 133, 45 | 12, 35, 54 |
| matcher, 40,000 | 8.7, 6.9, 8.3 | 7.8, 9.5, 9.4 | 38, 36, 36 | 17, 17, 17 |
| host, 40,000 | 20.3, 10.8, 14.9 | 10.4, 14.5, 11.2 | 51, 32, 41 | 13, 16, 13 |
| gateway, unary, 40,000 | 23.4, 18.8, 21.0 | 15.7, 17.8, 21.6 | 36, 26, 24 | 12, 13, 15 |
| HAProxy, 8,000 | 121, 112, 118 | 113, 115, 111 | 3.4, 2.3, 2.8 | 2.4, 2.1, 1.9 |

## What the runs show

- A request of `bidder` costs 42% less by medians. Its share is level with 0.3.0's, and below the 0.977 of the last comparison.
- `wide_hosts` refused nothing, but two runs lost 0.002 and 0.004 of their share.
- The gains in share of `many_sites` and both `fast_cards` were already there in the last comparison. A request of `many_sites` costs what it did then.
- The p99 of matchers, hosts and unary calls about halved or better. For every role, the old and new ranges of processor time overlap, and the matcher's median rose.
- These aims are missed: 0.98 and 150 µs on `bidder`, 300 µs and half an idle core on `many_sites`, 0.96 on `accelerators`, 0.92 on `heavy_baselines`, and a p99 of 5 ms.
  Two runs each of `many_sites` and `fast_cards_20ms` refuse over 100 in a million, and one of the latter is just under 0.90.
