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

## Calls that cannot be stopped

That 1.14 was the mild case. With calls of up to 45 ms, twelve one-lane hosts were slowed tenfold for 0.3 s, fifteen times a run. The highest second
of any host was 1.05 to 1.08 of an allowance of 0.9, 1.33 to 1.44 of 0.5, and 1.65 to 1.79 of 0.3 (simulated, five seeds).

A call of `L` that takes ten times as long needs `10 L (1 - a)` of room. The room is budget left unspent, and a shorter call wastes more on its fixed
part, so both losses are least near `L = sqrt(fixed x a / (13 (1 - a)))` seconds. We reckon with 13, since a request's cost is known only to 20%.
`Headroom` holds calls to that: 35 ms at 0.9, where the hard limit leaves the room anyway, 9 ms at 0.5 and 6 ms at 0.3.

| each row on top of the last; calls cost 1 ms | share at 0.3, 0.5, 0.9, without faults | highest second at 0.3, 0.5, 0.9 |
| --- | --- | --- |
| no room | 0.874, 0.953, 0.983 | 1.79, 1.44, 1.08 |
| an optional call starts only if its window could hold it twelve times | 0.694, 0.763, 0.974 | 1.14, 1.07, 1.05 (one seed) |
| calls are held to `L`, the pacer is slower by the room, and a call that ran over is expected again | 0.756, 0.883, 0.976 | 1.09, 1.08, 1.045 |
| a baseline waits for the room too, for 100 ms after an optional call (chosen) | 0.754, 0.871, 0.978 | 1.043, 1.044, 1.045 |

The second row's window stopped the lane in lumps that neither the pacer nor the knapsack knew of, so plans were cut. Baselines cannot always wait
for room: they may not be refused under the hard limit. So in overload, and below an allowance of about 0.25, a slowed call can still pass 1.05.

Wide hosts need less room, since their idle lanes make up for the busy ones. They then passed 1.05 by a burst of baselines on those idle lanes (1.07),
so beside optional work only one further lane may run. Expecting every running call to slow down once one is overdue gained nothing beyond that.

Baselines that had waited out their 100 ms then shared one long call (1.07, once in five seeds at 0.3), so for a second after optional work shared calls
are held to `L` too. After that, one of 165 such runs passed 1.05: seven baselines on a wide host at 0.3 began just after its optional calls had ended (1.055).
So the limit on lanes now lasts for those 100 ms too, and 60 runs of wide hosts stayed under 1.041.

**The price is high where budgets are low:** 7 points at 0.5 and 12 at 0.3 on one lane, 2 and 3 on eight lanes, and 6 and 18 on accelerators. At 0.9
`costly_calls` went from 0.984 to 0.981, and `accelerators` lost nothing. Lanes that can stop between items held 1.046 in the same runs, and keep no room.

The checker used to give such calls half a deadline after a cut. It now gives none. If the rest of a running call is more than a whole window of the
new allowance, the host's ledger says so: the allowance falls to that rest, and the whole way when the call ends.

## The limit

Take two runs that are the same until a call ends. In one it takes what all before it took, and in the other `X` seconds more. A host starts the same call in both.
If it spends a share `u` of its allowance `a` in the first run, spread evenly, the second's window holds `u + X (1 - a) / a`. Three things follow, for any design.

1. **No room is enough for every call.** One item of over `1.05 a` seconds passes the limit by itself.
2. **In overload there is no room.** No baseline may be refused under the hard limit, so `u` is that limit. A baseline of 4 ms that turns tenfold then gives 1.13 at 0.3, and 1.25 at 0.15.
3. **Short calls buy room only while their fixed parts are affordable.** Let calls cost `f`, and let baselines' items take `m` of the lane now and `B` lanes if they turned dear. With `r` calls a second, a call
   needs about `B / r`, and has `a - m - r f`. So some `r` is safe only if `B < (a - m)² / 4f`, give or take the spend that leaves the window meanwhile.
   At 0.3, with calls of 1 ms and 500 requests a second, that is a baseline of about 40 ms.

So the best that a host can do is to overspend only by a call that nothing warned of, or by one item. We had assumed that hosts were at that limit. They were not.

### Uneven spend

`X (1 - a) / a` assumes that `a X` of older spend leaves the window during the overrun. Release 0.3.0 promised that figure without condition, and 0.4.0 retreated to `X / a`.

No design keeps the first promise together with promise 2. An idle host at 0.3 gets 60 baselines of 2 ms at once, due in 180 ms. They take 0.4 of a second's allowance, so it must run them all.
One more then overruns by 0.8 s. That second holds 0.92 s, or 3.07 of the allowance, where the promise allows `1.05 + 0.8 x 0.7 / 0.3`, which is 2.92.

But the retreat gave up too much. The excess is only the lane's lead over its pace, which is 0.09 s at most for depth and 0.4 s for baselines. The guarantees now say so.
`WorstCases.OlderSpendLeaves*` checks that on 120 random hosts, and `WorstCases.AnOverrunAfterABurst*` is the example above.

## Calls that had been warned of

A trace of the known case, in which short lists turn full, showed the first slow call *fitting*. The second and third overspent. There were three causes.

| cause | mended by |
| --- | --- |
| After an overrun, no call was cut below 2 ms *by the forecast*, which was the figure that had just proved wrong. | `SlowSpell` |
| The pace takes three wild calls to move. It then puts much of the rise down to the fixed part: 6 ms, for a true 0.8. Short calls bear that out, and the next long one overruns. | `SlowSpell` |
| Waiting requests kept the pace that they came with, as did those whose first call was shared. | They are priced again when the pace jumps. |

`SlowSpell` needs no model. If `m` items took `t`, more take at most `t / m` each, whatever the fixed part. A stall costs one smaller call, whose time then lowers the bound.

We first kept the last overrun as a ratio to the forecast, and quartered it with each call that had none. But a request's own later calls never overrun, since they go by its first, and
the forecast moves under the ratio. That failed 2 of 60 random spells, and 3 when only first calls counted. With the bound, 3 of 600 failed, at 1.052 or less: a twofold slowdown on a small allowance was too little to count as an overrun,
and calls were rounded up by half an item. An overrun now counts from half of what a full window forgives, and none of the 600 fails. The test runs 200 of them.

## Room for the worst case

Two more risks can be foreseen. Calls now hold only what the window could take in the worst case, but baselines are spread over no more calls than the allowance pays for in half of their time.
That condition is what [an earlier attempt](bugs/cheap-items-thinned-shared-baselines.md) lacked.

**Short lists.** Shared baselines that seem cheap may turn ten times dearer than the policy says. One simulated host, with calls of 1 ms and a baseline of 30 ms by the policy; the highest second of eight runs, before and now:

| allowance; requests a second | 2 times the policy | 3 | 5 | 10 |
| --- | --- | --- | --- | --- |
| 0.3; 50 | 1.03, 1.03 | 1.61, 1.03 | 1.02, 1.02 | 1.13, 1.01 |
| 0.3; 100 | 1.02, 1.02 | 1.19, 1.02 | 1.02, 1.04 | 1.26, 1.04 |
| 0.3; 200 | 1.04, 1.04 | 1.03, 1.03 | 1.13, 1.16 | 1.52, 1.55 |
| 0.3; 500 | 1.18, 1.18 | 1.51, 1.33 | 1.62, 1.62 | 3.34, 2.36 |
| 0.5; 500 | 1.17, 1.04 | 1.62, 1.07 | 2.00, 1.24 | 1.55, 1.62 |

The third point above puts the limit at about 3.5 times for the third row, 1.4 for the fourth and 4 for the last, where we reach just under 3. The fourth row also refuses nearly half of its cheap baselines, as it did before.
Letting late baselines wait for a fair call, or not hurry one, halved that and made another test refuse. Neither was kept.

**A kind of request that is far dearer than it says.** One in 150 took 110 times as long, on a host at 0.3. Each used to overspend. Now the first does, and its cost is the scorer's worst case for 15 s, and for eight times as long at each repeat.

| after the first such request | highest second | refused, of 200 | got depth |
| --- | --- | --- | --- |
| before | 1.48 | 30 | 28% |
| now | 0.91 | 3 to 9 | 9 to 19% |
| now, with shared calls | 0.94 | 5 to 10 | 7 to 17% |

That is dear, so only a host that has truly passed 1.05 pays it. Judging what baselines can afford by their load, in place of the window's fullness, doubled the peak in the third row above: that load includes the fixed parts.

**What it costs where nothing is wrong.** Shares of the optimum, simulated with free processors for 12 to 30 s:

| | `steady` | `accelerators` | `fast_cards` | `costly_calls` | `heavy_baselines` | `accelerators`, capped at 0.4; two seeds |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.996 | 0.960 | 0.994 | 0.982 | 0.919 | 0.950, 0.943 |
| with both sections' changes | the same | the same | the same | the same | 0.921 | the same |

## A ledger on a stalled disk

A store to a mapped file waits for the disk whenever the kernel has cleaned that page, so preparing segments ahead would not be enough. A queue in the
host's own memory would lose its last records to SIGKILL, and a grant must be recorded before its answer leaves. So the host writes to files in shared memory,
which outlive it, and a thread copies them to the disk. Neither alternative was built.

## Cheap calls

Tenfold is a choice, and only some factor is a limit. The loss from room and fixed parts together grows as the root of the factor times a call's fixed part. So where calls cost under 300 µs,
[shorter ones](bugs/cheap-calls-covered-no-more-than-dear-ones.md) now cover up to twice the factor. Real hosts that turned twenty times slower spent 0.98, 1.01 and 1.01, against 1.06 and 1.08.
For dearer calls, twice the factor would cost about 1.4 times the points given above, and we did not pay that.
