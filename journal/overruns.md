# Items that overrun

## The problem

When an 8-lane host turned 33 times slower, each busy lane's item ran for about 100 ms, and the host reached 1.09 of its budget. Each lane
has its own meter. Those with a slow item passed their limit, and the others then filled theirs with baselines.

## No design holds for every overrun

A host with allowance `a` starts an item that cannot be stopped, on a lane whose last second holds about `a`. If it takes `X` seconds, the window
gains `X (1 - a)`. So on one lane, any host that spends its allowance can be taken past 1.05 by an item of `0.05 a / (1 - a)`: 450 ms at 0.9, and 50 ms at
0.5. It cannot know beforehand, and could only leave budget unspent. With `L` lanes the limit holds for any `X` only if at most `1.05 a L` of them
ever run at once, baselines included, and then a burst of baselines would be refused far below the hard limit.

## What we do

1. Optional work starts only while fewer than `a L / 0.9` lanes, rounded up, are busy. A wide host is then about as safe as one lane at 0.9.
2. For a second after any call has passed its limit, a call needs room in the sum of the lanes' windows. For 100 ms it also needs room to overrun as much.

Four 8-lane hosts, slowed 33-fold twice, with items of up to 340 ms; the highest second of any host, on six seeds:

| allowance | before | after |
| --- | --- | --- |
| 0.5 | 1.046 to 1.110; five over 1.05 | 1.045 to 1.046, and once 1.073 |
| 0.3 | 1.045 to 1.233; two over | 1.045 to 1.047 |

With items of 100 ms it holds, which `Overrun` tests. The first rule costs nothing at an allowance of 0.8 and 0.0007 of the optimum at 0.4. The two
were not measured apart. A tenfold slowdown of an uninterruptible 30 ms call on one lane still gave 1.14, as the argument says it must.
