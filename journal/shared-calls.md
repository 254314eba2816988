# Calls that cost time, and calls that requests share

## The problem

Behind a socket a call costs about a millisecond, and on an accelerator two, against 0.3 ms for a baseline's items. Hosts took all of
that for the cost of items, cut stages into several calls, and gave each request its own. The bounds without queueing are 0.989 for
`costly_calls`, and for `accelerators` 0.82 with one request a call, 0.95 with 8 and 0.98 with 16.

## Learning two figures

A host's filter for each scorer gained a second state: `took = factor x estimate + fixed`. Baselines are all of one size, so they cannot
tell the two apart, and wider stages must. The first call's excess over the policy is put down to the fixed part, with a variance as large,
and the filter's slope is taken along the chord: along the tangent it would stop at a third of a large fixed part and be sure of it. A
jump scales both figures, as a slow machine does. Lanes that can stop between items have no fixed part.

Every tier prices a call at its fixed part over the number of requests that have lately shared one. That is also all the steering there is:
a scorer whose calls are full is cheap, and draws more requests. `costly_calls` needed nothing more than whole stages in one call, and gives 0.98.

## Which call next

One region of `accelerators` at 5,000 requests a second, simulated for 14 s:

| | share |
| --- | --- |
| the scorer with the most work ready, unless another's would be late (28e923b) | 0.945 |
| and a waiting baseline does not hurry its scorer's optional work | 0.950 |
| and baselines have 0.3 of the deadline, not 0.25 (chosen) | 0.952 |
| in place of the most work: each scorer in turn | 0.937 |
| work times the time since its last call | 0.944 |
| the earliest deadline | 0.938 |
| a call priced at its fixed part over the sharers to the power 0.7; 1.5; 2 | 0.938; 0.953; 0.952 |

A busy lane is at its allowance whatever it does, so waiting cannot save lane time, only move it. We wait for a thin call only while the
pacer can keep the time, which is when it has a price. In one pair of runs, without any waiting the share moved by 0.002 and the median fell by 14 ms, but calls
wasted 2.7% of all lane time, not 1.6%.

**The first version trapped itself.** A baseline's urgency was reckoned with its scorer's optional work included, so it was always urgent,
went ahead of the pacer alone, and overdrew it further. No optional work ran at all. Baselines now have a queue of their own for that.

**Waiting looked like failing.** A matcher hedges a baseline after a third of the deadline, and ejects the host that it hedged. Accelerators that were
filling calls were ejected for up to a second, which gave 0.86 to 0.90. In plain overload the same rule fed itself: a host came back idle, so the cell was
no longer crowded, so queued requests were hedged to it, and their hosts were ejected. Regions then refused at 0.65 of their lanes. No request is now hedged
before its host's known queue has had its time, and a third of a deadline more where calls cost time. That gives 0.93.

## What is left

On the whole scenario 2.6 points go to calls that are not full, 1.6 to stopping short, mostly of `rerank`, and 1.3 to the wrong class. A
request needs up to four calls in turn, and `rerank`'s are the thinnest. Hosts that specialise in one model would fill them, and were not tried.

The aim of 0.93 is not met. Simulated seeds give 0.928 to 0.932. Three real runs with the whole fleet on one 8-core machine gave 0.913 to 0.920, and each
refused 1,500 to 3,500 requests, more than a fault may cost. Their worst three seconds were at 0.40 to 0.56. We have not found the cause.

## The refusals were the receive window

When a region is lost, its callers send 36 MB a second over links that were idle. The first congestion window was large already, but the receiver's starts small
and takes several round trips to grow, so they heard nothing for 0.3 s. With `initrwnd` and a first receive buffer of 4 MB (not measured apart), 1,607 and 6,604
refusals became none in eight runs, and the share went from 0.897 and 0.916 to 0.914 to 0.926.

Calm seconds get 0.947. The ten in which one region carries both get 0.83: calls are then thinner for all but `light`, and the price swings by a third. Simulated, one region at 9,500 a second, two seeds:

| | share |
| --- | --- |
| as it is | 0.888, 0.880 |
| the price jumps only if the backlog agrees | 0.903, 0.880; the whole scenario gains 0.001 to 0.004 |
| and a scorer that nobody uses is priced as if it shared its calls a tenth as well as baselines do | 0.891, 0.861 |
| and calls of up to 0.22 deadlines | 0.893, 0.884 |
| or a backlog target of 0.26 | 0.911, 0.883, at 2 to 5 ms more |

The second was dropped with two other changes that together failed six fault tests. Never waiting for a thin call now costs 13 to 26 points.
