# What accelerators still lack

This follows [true costs](true-costs.md) and [feeding fast hosts](feeding-fast-hosts.md). It measures the aims that those left open. No accelerator could be had, so nothing here has run on one.
Real processes ran on 22 to 32 shared cores at a load of 20 to 95, once each unless they say otherwise.

| aim | now | holds |
| --- | --- | --- |
| A stall, or a host with only the heavy model, misprices nothing for good. | The heavy model reaches 74% and 80% of the value. | yes |
| Costs that vary twentyfold get no baseline refused. | none of 4,081 | yes |
| Each scorer's cost is measured by itself. | Scorers still go by the baseline while that runs. With uneven costs the reranker reaches 37% of the value, where [its own line](a-line-for-each-scorer.md) gave 61%. | no |
| Each scorer has its own `batch_items`. | below | yes |
| A device spends 0.95 of its budget, and gains a third more than a batcher. | It spent 0.62. | no |
| `accelerators` gets 0.97. | 0.950, simulated | no |
| Hosts for twice the traffic are right within 10%. | off by +11%, 0, -8% and -14%, which is one host or none in three of them | no |

## A limit for each scorer

Model files and Python scorers had their own limits already, and split a call into runs. They still do, which saves round trips. A ranker that serves the protocol itself had one limit for all of its models.
It may now state lower ones. They lie beside each scorer's costs, so a call is filled, a stage is planned and a matcher is told by the same number. Without any, two simulated runs are as they were, to the last digit.

To cut long calls short in the link to the ranker lost, untried. The host would have planned one fixed cost for a stage that pays several.

## The device idles

A lane makes one call at a time, so its device idles while a response and the next call travel. Three small PyTorch models ran on one core, at three times the load that the deepest depth can carry.

| | the ranker's busy share | answered in time | worth |
| --- | --- | --- | --- |
| one lane, five runs | 0.53 to 0.57 | 0.99 to 1 | 1.06 to 1.11 |
| a batcher that picks depth by its queue, two runs | 0.90 | 0.77, 0.83 | 0.85, 0.91 |
| two lanes on the one device, each at an allowance of 0.46 | not comparable | 0.87, 0.92 | 0.89, 0.98 |

The batcher had costs from a faster machine, so its row shows no gain of ours. Later, at a load of 75, one lane refused 16 to 36%, and the batcher was ahead. **These runs cannot rank designs.**
They do show the cause. The ranker idled for 0.44 s in each second of 180 calls, or 2.4 ms a call. On a calmer machine that had been 1 ms.

We hoped that two lanes would stand for a call in flight. But each lane has a meter for its own part of the allowance, and half of it has too little room for these calls: depth fell, and baselines were refused.
A second call must share its lane's meter, and the scheduler must count its wait. That is a new state in `MeteredLanes`, and we did not build what we could not measure.

## `accelerators`

It loses 2.4 points to calls that are not full, 1.3 to the wrong class and 0.9 to stopping short. Even its calm seconds get only 0.96, and those in which one region carries both get 0.93. All rows are simulated, on one seed.

| | one region at 5,000 a second | at 9,000 | the whole scenario |
| --- | --- | --- | --- |
| as it is | 0.964 | 0.936 | 0.950 |
| the cards' horizon is 0.3 deadlines longer | 0.967 | 0.936 | |
| 0.6 longer | 0.963 | 0.929 | |
| no bonus for [a shared write](shared-writes.md) | 0.971 | 0.944 | 0.952 |
| none for cards | 0.968 | 0.938 | |
| the bonus picks a host, and never a class | 0.971 | 0.939 | 0.951 |
| no bonus, and a horizon 0.2 longer | 0.972 | 0.949 | 0.956 |
| no bonus, and each card is asked at its own costs of calls | 0.925 | 0.868 | |
| that, and a horizon 0.6 longer | 0.970 | 0.893 | |

Without the bonus, other values of the four constants that time a shared call gained at most 0.003. None of this is in the tree: the best row is a third of the way, and costs every large fleet its shared writes.
One lead is left. When the bonus cannot pick the class, the median latency falls from 46 to 26 ms at the same share, probably because cheap requests then stay on processors.

## Hosts for twice the traffic

The forecast is the best allocation, which knows no queues. Where today's fleet is as full as the future one, they cancel. Where it has time to spare, the forecast was a tenth short, and the manual told users to add that.
`whatif` now adds it, but never beyond hosts that grow in step with the traffic. The true number is the fewest whose gain a request came within 0.3% of today's, with rankers that sleep.

| today | forecast before | now | true | gain today; with twice the traffic |
| --- | --- | --- | --- | --- |
| 5 full hosts | 10 | 10 | 9 | 0.478; 0.478 on 9, 0.486 on 10 |
| 8 hosts, half idle | 8 | 9 | 9 | 0.500; 0.494 on 8, 0.499 on 9 |
| 12 hosts, half idle | 11 | 12 | 13 | 0.500; 0.496 on 12, 0.499 on 13 |
| the same again | 11 | 12 | 14 | 0.497; 0.460 on 12, 0.492 on 13, 0.499 on 14 |

The first two rows' "now" and the others' "before" follow from the rule. The tenth was chosen before the last two rows. In the last, 11 hosts got more than 12, so the machine's stalls decided it.
