# Noticing silence inside a deadline

## The problem

A paused or cut-off node closes nothing. Requests that it holds must be answered within 180 ms all the same, at each
of three hops, and test machines stall healthy processes for 20 ms.

## Options

- **Fast heartbeats.** One each 10 ms on 60,000 host links is 6 million messages a second, four for each request.
- **A timeout for each request.** It cannot tell silence from a queue, or from a request served 95 ms away. It must
  either wait too long or double the traffic in an overload.
- **Pulses only while an answer is owed** (chosen). A node that owes a baseline speaks every 10 ms, and its peer gives
  up after 30. Baselines take about 4 ms, so a healthy fleet sends almost none. Each hop pulses for itself, so a
  gateway does not give up on a matcher that is busy replacing a silent host. Replies count the requests read, which
  shows a cut of only the outward direction.

Once a baseline exists nothing is retried: the request can no longer be late, only shallower.

## What random faults found

Simulated, 40 hosts, 30 s, seeds 1 to 60.

- **Seed 16: one patience at a time.** All of a cell's hosts paused, and a request tried them one after the other,
  30 ms each. A roll call after the second silence took the refusals from 52 only to 43, so our guess at the cause was
  mostly wrong. The rest came from a gateway that had lost its links abroad 170 ms before: it pulsed faithfully and
  could serve nothing. The client library now hedges a request that has no baseline 45 ms before its deadline, within a
  budget of 1% of requests. That took them to none.
- **Seed 11: a link that loses 30% of its packets.** Its measured round trip grew past the deadline, so the client
  waited for it patiently, and it kept half of a region's requests: 1,235 refusals. Clients and gateways now pass over a
  peer that is much further than its neighbours, or has gone silent twice in two seconds. 180 refusals remain in that
  seed, where one matcher of every cell is lossy and the others are being killed.
- **A poison request.** A request that a ranker rejected was taken for the host's failure, and benched each host that
  it was retried on. It now goes back to the caller as malformed.

## Stalls that passed for silence

One real `herding` run had a refusal without cause while its machine stalled for 30 to 41 ms, just over a patience. The
code could turn that into a refusal in three ways. We mended all three, and never learned which one that run had met.

- A node that woke from a stall judged its peers at once, though they had stood still with it. Now its timer goes off a
  pulse early, to see whether the node is running, and a late timer buys the peers one more pulse.
- A matcher that ran out of hosts closed the order, and threw away the answers that came a moment later. Now its refusal
  is provisional while any host may still answer.
- The library took `NO_TIME` from every gateway as final, with most of the deadline left. Now it asks again.

A longer patience would also have done, but each real failure would then cost that much more of the deadline.

With six pauses of 40 ms in a simulated run, three of them within half a second, the worst 3 s went from 0.83, 0.84 and
0.83 of the optimum to 0.88, 0.90 and 0.90 on three seeds. `Stalls.*` stops processes for a tenth of the time, and has no
refusal.

That test had asked for 0.9 of the optimum when all processes stall together, and was lowered to 0.85 when it failed. The fleet with
far regions gave 0.884, and the test was right. A gateway woke before its watch on a far matcher was due, so it never knew of its own
stall, and gave up on replies that were on their way. Any late timer now counts, and buys a far peer its way here: 0.912. The
one-region fleet went from 0.971 to 0.963 with it, and we did not find out why.

## Machines that are slow but alive

On real machines, one whose processes waited 10 to 40 ms for minutes kept its full share, and about 900 of 34 million requests
were refused. When all were slow, retries tripled the bytes. `SlowMachine.*` pauses processes for 10 to 40 ms, with 1 to 5 in
between. Pauses do not lengthen with load, so this shows the extra work but not its feedback.

At first we could not get a refusal from one slow matcher. It takes requests that come from far away: here 135 ms of 180.

| simulated, one of four cells slow for 12 s | refused in the last 10 s, before | after |
| --- | --- | --- |
| nothing is slow (the far region is overloaded) | 5 | 5 |
| the owner | 77 | 5 |
| both matchers | 230 | 8 |
| those, the hosts and a gateway | 352 | 7 |

The matcher measures its own lag, since each of 4,000 gateways sees too little of it. With both matchers slow, cutting the cell's
weight alone left the refusals as they were. What ended them is that a request with no time for the lag passes the cell by. The
standby tells its lag from beats, so that it does not look prompt merely because it is idle.

Gateways got the same rule later, for stalls of 10 to 25 ms, which are too short to count as silence (`SlowGateway.*`). With one of
two gateways slow and users 135 ms away, refusals after the first second fell from 65 to 1, and worth above the baselines' rose
by 6%. With all of a region's gateways slow, 13% of its requests moved to a region 30 ms away, at a loss of 0.3% of that worth. We kept
the spill all the same: a real gateway lags because of its load, which the simulator does not model. We did not spread a lost region's
users over several regions from the start. That would lengthen their way even where the nearest region has room.

For retries, a bucket of tokens would be emptied by slowness and then fail a real fault. We did not build it. Only silences that
prove needless are counted, and an empty budget doubles the patience rather than forbidding the retry.

| twice the patience at | every router slow: runs a request, share of optimum | one whole cell slow: refused |
| --- | --- | --- |
| no hop | 2.82, 0.21 | 0 |
| all three | 1.16, 0.72 | 914 |
| library and gateway, leaning too | 1.17, 0.70 | 187 |
| the library alone, leaning too (chosen) | 1.28, 0.66 | 0 |

Waiting longer for a cell that is short of lane time only delays the move to one that is not. So gateways' and matchers'
retries have no budget but their four attempts. With every router slow, about 30 of 29,000 requests are refused either way.

## A cell that speaks and does not deliver

A machine of the full fleet holds a cell's hosts and owner, another cell's standby, and a gateway. We simulated four such machines, with a lost
neighbour's users 25 ms away, and stalled them as above. We had expected the gateway and the owner to lose the requests. But leaning worked: the standby,
on a sound machine, took over. It then looked prompt, pulsed faithfully, and tried the crawling hosts one after another until no time was left.

| refused of 120,000, over five seeds | one machine runs a tenth of the time | two | all four stall half the time, 10 to 30 ms | 10 to 60 ms |
| --- | --- | --- | --- | --- |
| before, with callers that lean away from a lagging gateway | 119 | 582 | 12 | 157 |
| a second failed host, or the first in a crowded cell, hands the request back; a gateway whose replies are late sends less far | 25 | 100 | 6 | 117 |
| and time lost on silent hosts counts as the matcher's lag | 7 | 20 | 6 | 115 |
| and the gateway copies next door with two patiences left, though the cell answers others | 0 | 4 | 0 | 95 |

Of the last column, those that we traced mostly had an answer in time that then lay in a stalled gateway. Only a second gateway could save those.

A test of leaning failed on one seed in five. A router that is avoided has only beats to tell its lag by, eight a second, and a prior of
five prompt samples pulled that under the threshold now and then. It was then sent what could not wait. The mean now covers at least 20
samples, and the test failed on none of 50 seeds.

## Second copies

Europe's users, served 75 ms away, learn of silence after 105 ms, and 71 are left. So a second fault refused all that were
in flight.

| option | why, or why not |
| --- | --- |
| Send every last try twice. | By arithmetic, about 6% of the fleet's compute for as long as a far region is lost. Not built. |
| Send twice, and let the first cancel the second. | The cancel would need links between regions' matchers. Through the sender it is no sooner than a retry. Not built. |
| Copy at the last moment that another way still fits, if the peer is quiet (chosen). | No copy in a healthy `steady` run. It saves a way of up to about 80 ms. |
| Copy at once, within 1.5 s of a failure, when even that is too late (chosen). | Faults come in heaps. It may use only half of the copies' budget. |

What went wrong on the way, on a healthy `short_deadline` run of 44,400 requests, where the last moment comes 8 ms in:

| the gateway copies | copies |
| --- | --- |
| when a baseline is later than its 95th percentile | 521, which is the whole budget, so none was left for a fault |
| and the cell has answered nothing else for that long | 431 |
| and the percentile also counts the requests that were copied | 48 |

Leaving the copied requests out had cut the slow tail off the estimate, which made more copies.

- A copy to a far region counted as a live attempt, and held up the ordinary retry next door. Copies are now long shots.
- Copies through a second gateway met the first one's host, which then ran two baselines for one answer. The library now
  marks them, and the matcher avoids that host. A copy through a cell's standby still met it, so `Stalls.*` had to excuse
  `optional_work_called_baseline`: up to 92 of 18,045 answers. Now the host hands such a copy back, which leaves at most 4.

## Baselines with little time

With a region lost and the next 50 ms away on a 60 ms deadline, a host got 6.4 ms, and the matcher picked it by price: often
one that needs up to 5.1 ms. Such a request now goes to the host that would finish first, and the hops keep back a fiftieth
of its time rather than 0.4 ms each.

| simulated, 7,000 requests, no stalls | refused | share of optimum |
| --- | --- | --- |
| by price | 7 | 0.767 |
| the two soonest hosts, always (5cc59d8) | 1 | 0.711 |
| the soonest; two only in the second after a host went silent | 0 | 0.767 |

## Requests with one chance

With a region lost and the next 45 ms away on a 60 ms deadline, one stall of 13 ms anywhere ends a request, and nobody hears of it in time. We sent such
requests through two gateways and both matchers from the start, unless cells were crowded (7ca80ba).

| runs of 30 that broke a promise, simulated with the usual stalls | once | twice |
| --- | --- | --- |
| the lost region has 27% of the traffic; share of optimum | 13; 0.787 | 0; 0.732 |
| its users fill 0.3 of the other's budget with baselines | 7 | 13 |
| 0.4 | 18 | 25 |

On a fuller fleet the copies stand in each other's way well before a cell counts as crowded, so this was removed. On real processes it had helped little: 614, 202 and 271
refusals against 344, 173 and 153. Those runs showed a larger cause. On a busy machine the library kept back its full eighth of the deadline, 7.5 of the 15 ms to
spare, and refused at 52.5 ms what usually arrives between 49 and 54. It now keeps back at most a sixth of what the way leaves. Side by side on a quieter machine, that took 64, 61 and 8
refusals to 13, 9 and 10, with none late. So this case is still not clean on a shared machine.

## Crowded cells

Bounces used up a request's four attempts, often on one cell three times. And any cell with room ranked above a crowded one,
so a request could go where it had 4 ms left rather than wait 15 at home. Bounces no longer count, a cell is asked at most
twice, and a crowded cell says how long its queue is.

A gateway that was cut off from other regions knew of no room, and so filled its hosts' slack: 1.012 of the budget over ten
seconds. Steering all clients away from such a gateway would herd them onto whichever had not yet noticed a lost region. So
it bounces only the overflow, to a library that has said it has another gateway. The same run now keeps the 1.01, with no
refusal. The meter did not need to change.

We also tried passing over a crowded cell at the first attempt, when its bounce would come too late. Of 50 failing seeds 39 failed
rather than 40, and of 200 others 8 rather than 9. But it refused more in several overloads, and took one seed's goodput below 0.9,
so it was not kept.

### Room that is far away

Three margins said how far was too far: 1.8 patiences for a planned route, 2 for a bounce and 1 for a retry. So a crowded cell kept
requests that another could have served, and the planner's routes to the only room were overruled at each gateway. Home then hovered at the
edge of crowding, and lived on its slack. Simulated, one run each, while other parts changed too; near the limit a change of trajectory alone moves these severalfold.

| refused | two cells cut to 0.04, room 82 and 96 ms away of 120 | all hosts at 0.3 of their speed, 60 ms deadline | a region lost at nine tenths of the rest's capacity |
| --- | --- | --- | --- |
| a request with no time for a bounce passes a crowded cell by (the trial above, now kept) | 389 | 403 | 23 |
| one patience for bounce and retry alike | 469 | 338 | 96 |
| half a patience | 20 | 992 | 96 |
| that, or twice the quickest of the last eight answers | 11 | 140 | 0 |
| that, or three baselines as the cell states them (chosen) | 44 | 85 | 99 |
| and routes are followed to 0.75 of a patience for 3 s after any crowding (chosen) | 27 | 85 | 0 |

The quickest answer looked best here, but took another run from 5 refusals to 467, probably because it grows with the very queues that it should relieve.
The last row also raised the third column's share of the optimum from 0.83 to 0.90.

A retry also used to pick the nearest room, even if that had been crowded a moment before. It was often crowded again on arrival, and the trip had put the rest out of
reach. Retries abroad now prefer a region that has not been crowded for 3 s. `FullRegion.*` refused something on 15 of 30 seeds before, and on 4 after.

A far cell's bounce costs a round trip, after which home may be crowded too. Letting only near cells bounce changed nothing: 13 of 240 new seeds failed either way.

## Refusals at the last moment

In a real overload of seven small regions, 4,966 of 19,990 requests were refused in the last 5 ms of their 120, so stalls of
a few milliseconds made too many late. The simulator had shown 75. We guessed that later attempts were to blame, and gave
those a pulse less: 2,400 remained, and we did not find out why. What worked was for the library to keep back a twentieth more
of every deadline while over 5% are refused: 172 and 107 in two runs. Goodput there was 0.93 to 0.94, against 0.95 before.

## What it cost

Simulated shares of optimum just before and at 5cc59d8 differ by at most 0.0004 on `steady`, `uneven`, `herding`,
`region_loss`, `churn` and `short_deadline`.

## Retries that meet the same fault

A fault that takes a share of every role, in every region, sends a retry to another of its victims. A request in a far region has time for about three
such tries. We simulated 900 small fleets with one such fault each. In 771, one region had already lost its hosts, its routers or both.

| refused | the fault alone | after a region's loss | the same, on the 60 ms deadline |
| --- | --- | --- | --- |
| before | 10 | 321 | 379 |
| a matcher's retry prefers a host that has spoken since the silence began | 0 | 228 | 375 |
| and it goes on trying after it has handed the request back (chosen) | 0 | 222 | 374 |

The share of optimum did not move. Hosts answer many times a second, so the evidence costs no message. Giving such a retry only its baseline was simpler, and cost 0.001.

Three more ideas changed the total by under 1%, and are not in the code: a last attempt that goes twice after any fresh trouble, a gateway's second copy that discounts
the cells already tried, and a third copy from the library. In the runs that we traced, what is left was abroad when its gateway or matcher stopped. It then had
time for one more way or none, and that way had been struck too.
