# True costs

Six reports said that a host's costs, or the advice built on them, were wrong. All figures are from real processes with rankers that sleep, on four busy cores, unless they say simulated.
Most are of one run.

| symptom | cause | fix | before | after |
| --- | --- | --- | --- | --- |
| A stall of 0.3 s mispriced the heavy model for good, and so did a host with no other. | Scorers are measured against the baseline. Once that was stale, so were figures that calls confirmed all the time. | A scorer that runs after baselines have stopped goes by its own calls. | 18% and 26% of the value reached | 60% and 70% |
| Requests of very uneven cost got baselines refused. | A call of 40 ms that was expected at 2 counted as a hang, and a hung host refuses all that waits. | `Tolerance`: a call may overrun as far as others lately did. | 6.5% refused | none |
| A cold host took depth from the others. | Two, below. | | gain fell from 0.43 to 0.32 | 0.443 to 0.438 |
| `whatif` forecast no refusals where a third came. | The log had an item's cost divided by the host's pace, which is about the policy's figure, and no fixed part. | It has both. | 0% forecast | 31 to 33%, of a true 35 to 38% in three runs |
| Status seldom named the scarce model. | The solver, below. | | 4 of 20 looks | 20 of 20 |

## A ranker that returns only its best

We first blamed the matcher for the cold host. A slow host gets only baselines, calls of one size do not show which part is slow, and it put all down to the fixed part. Speed went by items alone.
It now goes by the whole call if that is slower. That cut the cold host's share of requests from 7% to 1.3%, but the gain still fell to 0.30.

The sound hosts had a wrong line too: 0.3 ms and 55 µs an item, for a true 3 ms and 20 µs. Their ranker returns ten items of any call. A wide call that was quicker than forecast might therefore have met a short list, and was ignored.
Only calls of the baseline's size and slow wide ones counted, so the line tilted. Such calls now count as full. The upper bound of such a ranker already allows for short lists.
That also took `whatif` from 21% to 32%.

## A price that collapsed in every other plan

The scarce pool's planned price alternated between 0.085 and 0.000003. A request's stake sets how softly it chooses a seller. For a handoff it was counted in the first seller's lane time, and then priced at the product's mean.
With an idle first seller that was thousands of times too much. Requests then chose at random, the scarce pool did not fill, and its price fell. The first seller now counts as at most four times cheaper.

## Hosts for twice the traffic

`whatif` searches for the fewest hosts whose best allocation is within 0.3% of today's worth a request.

| today | forecast | gain a request today | with twice the traffic |
| --- | --- | --- | --- |
| 5 full hosts | 10 | 0.457 | 0.452 on 9, 0.467 on 10 |
| 8 hosts, half idle | 9 | 0.497 | 0.491 on 9, 0.497 on 10 |

It knows no queues, so it was a tenth short where today's fleet has slack. [It now adds that.](accelerators.md#hosts-for-twice-the-traffic)

## Items far above an assumed bound

We tried once more to keep the budget when shared baselines turn three times dearer than the policy says, after short lists: the room for the worst case no longer yielded to baselines.
The highest second fell from 1.11 to 1.04 of the allowance (simulated). But the host refused 96% of the cheap baselines, against 40%, and tests of a policy that merely overstates a cost refused hundreds.
That is [the limit](overruns.md#the-limit), so we kept the known issue. At allowances of 0.05 to 0.14, the second call of a slow spell also passed 1.05 in 3 of 400 random spells, by 0.006 at most. We did not trace that.

## No real card

We could get no accelerator, so nobody has checked on one that a line fits a call's cost.
