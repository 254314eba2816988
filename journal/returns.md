# What a returning host or region costs

At 0.7 of the clean limit and a deadline of 50 ms, a host that came back cost about 1,000 refusals, and a region up to 6,000. The aim is none. Two causes are mended, and one is not.

## The meter scanned its whole window

A query walks the windows to come until none can have less room than it needs. It bounded those by the leanest allowance of the last second, which is 0 after a start.
So for a second every query read every run, thousands on a fast lane.

| option | why it lost |
| --- | --- |
| Stop early only if the allowance has done nothing but rise. | Under a cap it goes up and down, and a cut made the same scan. |
| Merge short runs. | The meter would no longer be exact, and a thousand runs would remain. |
| **Skip to the first window that accrues too little for what is inside now.** | |

Spend only leaves a window, so the skip changes no result: 800,000 random queries of each kind agree with the old meter within a microsecond.
A query still reads as many runs as begin in the time that it asks about, if its window has less room than that.

| allowance in four half-seconds, with 5,000 runs a second | old: µs for two queries | new |
| --- | --- | --- |
| 0, 0, 1, 1 | 64 | 0.05 |
| 0, 0.6, 0.59, 0.61 | 76 | 0.06 |
| 1, 1, 0.2, 0.2 | 93 | 0.17 |

Those are single runs on a busy machine.

## Baselines were answered twice

A job counted as done only once a solution had aimed it. In a long queue a baseline can end first, so it went out as provisional and again as final.
A job whose depth is fixed at the baseline now starts aimed. In `Writes.AnswerARequestForOnlyItsBaselineOnce`, 67 of 100 were answered twice, and none is now.

## A region that returns to shared cores

We ran two regions of three fast hosts on two cores, and sampled each process's running time. The machine was busy, and calm seconds refused up to thousands too, so the counts say little.

| real processes, refused after the return | 0.5.0 | with both mends |
| --- | --- | --- |
| a host, six runs at 13,650 a second | 9, 5, 0, 1,313, 251, 2,226 | 4,410, 596, 0, 0, 0, 20 |
| a region, three such runs | 1,951, 1,665, 3,187 | 110, 0, 2,134 |
| a region, five runs at 11,200 a second | | 0, 711, 519, 64, 1,662 |

The samples show two moments. In the first the region's processes start, and take the cores from the surviving hosts, which run at the lowest priority. In the second the region opens.
The fleet then goes from about 1.2 cores to 1.9, the standbys get work, and requests wait for a core at every hop.

The simulator shows the second without the noise. On two cores at 24,000 a second, a returning host refuses none and a region 208, all within 0.3 s. Its matcher gets up to twice its share of the requests then, since those that wait are sent again.
So what is left is a brief shortage of processor time that copies multiply. The region brings no cores of its own here, as one on its own machines would.
