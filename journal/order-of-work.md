# Who picks a lane's next call, and in which order

Figures are share of the optimum, median and p99 in ms, simulated on separate machines for one seed, unless they say otherwise. A
change of trajectory alone moves the share by 0.0005 and the p99 by 2 ms. The simulator's costs were fitted again between the tables,
so compare rows only within one.

## The problem

`steady` reached 0.997 at a median of 69 ms, and a rival of 40 lines 0.996 at 40. The causes were a
backlog of 42% of the deadline served by deadline, final answers that waited to share a write, and six waits
for a router's batch.

Separately, only a host with one lane could plan ahead. Other lanes waited for the host's thread after each batch, which halved the
goodput of a ranker with a short baseline.

## Lanes run the scheduler

| design | |
| --- | --- |
| a plan for each lane, recalled before every decision (ca59129, for one lane) | Needs a forecast of each request's stages, a draft of the meters and a way to take both back. On many lanes a stage's shares would have to wait for each other inside plans. Not built. |
| the lane that ends a call runs the scheduler itself, under a lock (chosen) | Nothing is forecast. Answers stay in the scheduler until the host's thread sends them, so a lane never touches the network. |

An emulated lane has no thread. Its host sleeps until it expects something to send, and then replays the ends of calls at their own
times. A process that wakes over 5 ms late was paused, and its lanes stood still too; plans used to run on through 50 ms.

Waiting final answers went with the plans. That is the price of this work: an emulated host wakes and writes more often.
 [What a host costs](earlier-figures.md#what-a-host-costs) has the processor time.

## What each change gains

| `steady`, each row on top of the last | share | median | p99 |
| --- | --- | --- | --- |
| no waiting answers, and work ordered by deadline plus length | 0.9975 | 58.6 | 146 |
| a backlog target of 0.30 horizons, not 0.42 | 0.9971 | 40.9 | 123 |
| 0.26, and length counts twice | 0.9955 | 36.4 | 119 |
| routers wait 2 ms for a batch, not 4 | 0.9952 | 31.2 | 115 |
| (1 ms: not taken, since each halving costs routers processor time) | 0.9962 | 29.2 | 115 |
| 0.25, length counts once, and the price rises twice as steeply with backlog | 0.9958 | 30.6 | 109 |

Below a target of 0.24, lanes idle with their pacers full: 0.20 gave 0.9915. We expected to do better by leaving the debt to the pacer
out of the backlog, since it delays nothing. With half or a quarter of it and a lower target, the share fell to 0.987 and 0.980 for 2 ms.

| order of optional work | share | median | p99 |
| --- | --- | --- | --- |
| deadline plus length (28e923b) | 0.9948 | 35.4 | 116 |
| shortest first, while what it passes keeps 0.3 of a deadline to spare | 0.9954 | 30.6 | 120 |
| 0.4 | 0.9956 | 31.2 | 115 |
| 0.5 (chosen) | 0.9958 | 32.1 | 114 |

A weight on length trades the p99 for the median one for one. A reserve does not, because it protects only the requests that would make
the tail.

The shorter backlog costs 0.2 to 0.4 points wherever traffic is steady, and most in small cells: `seven_regions` went from 0.992 to 0.988.
The horizon now includes two of the pacer's buckets, in place of 12 ms, so that short deadlines and small allowances keep the backlog
that they had. With 12 ms, `short_deadline` lost 0.9 points.

## Short deadlines on separate machines: a miss

`further/short_deadline` gets 0.966 on real processes on one machine, and about 0.944 simulated on separate ones, where the aim was 0.96.
There a host is left 50 of the 60 ms, and the optimum itself is 1.6% lower at 50. Requests that were matched to 45 ms of work or more reach
that depth 41% of the time, and shorter ones about 80%: a cost is known only to 20%.

| tried | gain |
| --- | --- |
| the matcher also asks the host with the shortest real queue | none |
| it takes a host's queue off the time that a depth may need, half or whole | none, and -0.003 |
| hosts keep no margin for the way back | within chance: it is already 0 for nine requests in ten |
| a dozen constants of the host and the market, one at a time | 0.938 to 0.945, which is chance |

What is left is the 10 ms outside the host. Not batching at all for requests with under 60 ms left gained nothing that we could measure.

## The median against `simple`: a miss

| simulated; share, median, p99 | `uneven`, 30 s | `further/bursts` | `steady`, 22 s |
| --- | --- | --- | --- |
| `simple` | 0.982, 29.3, 123 | 0.953, 30.2, 154 | |
| a reserve of 0.5 (kept) | 0.994, 32.2, 136 | 0.989, 34.7, 142 | 0.997, 32.4, 115 |
| 0.3 | 0.994, 29.9, 137 | 0.989, 32.3, 140 | 0.997, 30.3, 121 |
| 0.15 | 0.994, 29.3, 144 | 0.989, 31.2, 150 | 0.997, 30.1, 136 |
| 0.3, and a backlog target of 0.19 for 0.21 | 0.994, 29.2, 135 | 0.988, 31.2, 137 | 0.996, 29.7, 122 |
| 0.4 and 0.17 | 0.993, 29.3, 134 | 0.990, 31.2, 133 | 0.994, 30.4, 113 |

None is level on `bursts`, and each gives up one of `steady`'s aims. On real processes a reserve of 0.3 took its p99 from 110 ms to 116 and 118, over the aim of 115.

## What each of the host's rules still gains

| turned off; simulated | `steady`: share, median, p99 | `short_deadline`, two seeds |
| --- | --- | --- |
| nothing | 0.996, 32.4, 114 | 0.941, 0.945 |
| the matcher avoids a host whose plan is tight | 0.996, 31.5, 115 | 0.936, 0.931 |
| a baseline lets a call that is nearly done finish | 0.996, 34.1, 118 | 0.941, 0.945 |
| plans leave room for baselines to come | 0.996, 31.5, 117 | 0.942, 0.944 |
| plans leave 1% | 0.996, 32.1, 113 | 0.943, 0.945 |

The last gains nothing in the simulator. It is there for real lanes' late wake-ups, and we did not measure it on them.
