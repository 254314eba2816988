# Speed with products

Products, pools, leased budgets and the handling of stalled hosts all touch a request's path. Do they cost a fleet with one product any share of the optimum, refusals or
processor time? Three runs of each build show no clear cost.

## Method

"Old" is commit `3e655040`, and "new" is `793e5738`. Both were release builds by GCC 12.2, on a virtual machine with 32 AMD EPYC cores that ran nothing else. They took turns,
old first, three times, on 12 of the cores. No run was discarded, and each build's own checker judged its runs.

    for name in bidder many_sites wide_hosts fast_cards_20ms; do
      taskset -c 0-11 bench/main_job.py "scenarios/fast/$name.toml --duration 15"
    done
    taskset -c 0-11 bench/main_job.py 'scenarios/platform/products.toml --no-cells'  # new only

Fifteen seconds end before any surge or fault of `bidder` and `many_sites`, and the other two have none. So the comparison is of calm fleets with cells, at each scenario's own seed.
`products` ran for all its 50 seconds, with six products, a change of value, and the loss of a class in one region.

## Every run

No answer was late or lost. The time is processor microseconds a request, without the lab's stand-ins. Its parts are rounded separately. An "a" marks a run that broke
`refused_without_cause`. No run broke anything else.

| scenario, requests | run | share | refused | p99, ms | µs | gateway | matcher | host | coordinator | store | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bidder`, 209,529 | old 1 | 0.983 | 0 | 39 | 374 | 141 | 87 | 120 | 16 | 10 | |
| | old 2 | 0.983 | 0 | 39 | 377 | 140 | 90 | 122 | 16 | 9 | |
| | old 3 | 0.981 | 0 | 39 | 378 | 144 | 87 | 121 | 17 | 10 | |
| | new 1 | 0.982 | 0 | 39 | 362 | 135 | 86 | 116 | 15 | 10 | |
| | new 2 | 0.982 | 0 | 39 | 375 | 139 | 88 | 121 | 16 | 10 | |
| | new 3 | 0.981 | 0 | 39 | 388 | 146 | 92 | 123 | 16 | 11 | |
| `many_sites`, 145,802 | old 1 | 0.993 | 0 | 48 | 673 | 196 | 148 | 216 | 61 | 52 | |
| | old 2 | 0.988 | 2 | 48 | 710 | 202 | 152 | 232 | 69 | 55 | a |
| | old 3 | 0.988 | 2 | 48 | 667 | 189 | 145 | 215 | 67 | 52 | a |
| | new 1 | 0.991 | 2 | 48 | 698 | 204 | 154 | 224 | 64 | 51 | a |
| | new 2 | 0.993 | 0 | 48 | 685 | 203 | 152 | 219 | 61 | 51 | |
| | new 3 | 0.990 | 2 | 48 | 725 | 208 | 156 | 234 | 71 | 55 | a |
| `wide_hosts`, 599,335 | old 1 | 1.000 | 230 | 29 | 70 | 19 | 12 | 34 | 3 | 2 | a |
| | old 2 | 1.000 | 0 | 23 | 72 | 20 | 13 | 34 | 3 | 2 | |
| | old 3 | 1.000 | 0 | 22 | 68 | 19 | 11 | 33 | 3 | 2 | |
| | new 1 | 1.000 | 0 | 23 | 71 | 20 | 12 | 34 | 3 | 2 | |
| | new 2 | 1.000 | 0 | 23 | 70 | 20 | 12 | 34 | 3 | 2 | |
| | new 3 | 1.000 | 0 | 28 | 78 | 23 | 14 | 35 | 3 | 3 | |
| `fast_cards_20ms`, 599,335 | old 1 | 0.896 | 829 | 17 | 83 | 35 | 17 | 26 | 2 | 2 | a |
| | old 2 | 0.908 | 290 | 17 | 79 | 34 | 16 | 25 | 2 | 2 | a |
| | old 3 | 0.900 | 149 | 17 | 85 | 36 | 17 | 27 | 3 | 2 | a |
| | new 1 | 0.916 | 78 | 17 | 84 | 36 | 17 | 26 | 3 | 2 | a |
| | new 2 | 0.907 | 1,261 | 17 | 80 | 34 | 16 | 25 | 2 | 3 | a |
| | new 3 | 0.919 | 5 | 17 | 81 | 35 | 16 | 25 | 2 | 2 | a |
| `products` without cells, 210,349 | new 1 | 0.997 | 0 | 94 | 674 | 193 | 165 | 230 | 58 | 27 | |
| | new 2 | 0.997 | 0 | 93 | 669 | 194 | 165 | 225 | 58 | 27 | |
| | new 3 | 0.998 | 0 | 94 | 687 | 197 | 168 | 235 | 60 | 27 | |

## What they show

- Share held. Only in `fast_cards_20ms` did the median leave the old range: it rose from 0.900 to 0.916, though the two ranges overlap.
- The median time went from 377 to 375 µs in `bidder`, 673 to 698 in `many_sites`, 70 to 71 in `wide_hosts`, and 83 to 81 in `fast_cards_20ms`. Each new median is inside the old range.
  In the first three, the dearest run was the new build's third.
- `many_sites` may have a small real cost. Its gateways took 203 to 208 µs against 189 to 202, and its matchers 152 to 156 against 145 to 152. Both medians rose by 4%.
- Refusals without a fault remain. Five of the twelve new runs break `refused_without_cause`, against six old ones. `fast_cards_20ms` breaks it every time. Its median fell from 290 refusals to 78,
  but its worst run, 1,261 or 0.2%, is a new one. Three runs do not show that it refuses less.
