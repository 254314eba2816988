# Two limits that 0.5.0 met only on its seeds

These replacements are at commit a51e49ce, and were [taken out again](../withheld-majorities.md). The rates of 0.5.0, and the bugs that they show, stand.

Both tests already ran several seeds, but their limits lay at or under the usual result. We ran them on more seeds, in the simulator, and found no loss since 0.5.0.
The scenarios are as they were. Each new limit comes from 0.5.0's figures alone, and 0.5.0 would break it by chance about once in a hundred times or less.

## `FullRegion.SeldomRefusesAsItFills`

| 2,000 seeds | 0.5.0 | now |
| --- | --- | --- |
| refusals | 187 | 168 |
| seeds with any | 95 | 81 |
| blocks of 50 seeds with over 2, of 40 | 27 | 29 |

The first 600 seeds had suggested a loss, with 36 refusals against 55.

It allowed 2 unanswered requests in 50 seeds, where 0.5.0's mean is 4.7. It now runs 150 seeds, and allows 32 refusals, on 14 seeds; 0.5.0's means are 14 and 7. No request may be late or lost.
So it allows more for each seed than it did, and would often miss a doubling. The [fault that it once caught](a-refill-lost-a-floor-that-was-granted.md) cost 15 in 50 seeds, a rate of 45 in 150.

## `WarmHosts.OfARegionThatReturnsColdRegainTheirLiftOverSeeds`

| 64 seeds | 0.5.0 | now |
| --- | --- | --- |
| lift regained: mean, and deviation | 0.9905, 0.0071 | 0.9908, 0.0088 |
| seeds above 0.99 | 36 | 36 |
| blocks of 8 seeds with under 4 of those, of 8 | 3 | 3 |

It wanted 4 of 8 seeds above 0.99, which fails one time in four. It now wants 5 of 16. In return the mean must pass 0.985, three standard errors under 0.5.0's, and no longer 0.9695.
The limit on loyalty, and the checker on every seed, are as they were.
