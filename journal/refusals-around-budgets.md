# Refusals around budgets

## The problem

Runs on generated fleets broke the second promise, and the ten-second mean, in five ways. We printed each plan beside each quarter-second's
spend and refusals. Three had a cure. All figures are simulated, and "before" is 6cdb483.

## A cut that leaves little to spare

Two cuts and no fault refused 444 requests. Baselines took 0.76 of the first cut. That was under the 0.9 at which a cut
[favours them](deep-cuts.md), so slow classes kept their part. One region's users then rose during the reprieve, in which nothing may move.
When it ended, the allowances fitted 3,800 baselines a second, about 4,100 came, and the best classes would have fitted 4,330. The planner
saw an overload and moved in one step, with 45% of the budget idle for 0.3 s.

We drew 80 fleets whose demand rises by 5 to 35% around one or two cuts, to a budget of 1.14 to 1.35 times what the best classes need.

| a cut favours baselines from | refusals | runs that fail | share of optimum |
| --- | --- | --- | --- |
| 0.9 | 327 | 3 | |
| **0.7** (8d74035) | 12 | 4 | 0.013 more on average; 0.11 less to 0.11 more |
| 0.55 | 10 | 3 | the same median as 0.7 |

The planner already holds that from 0.7 there is little to spare for a move, so the cut uses that figure too. The first run now refuses none,
and on three other seeds it refuses 2 where it refused 751. Sixty runs with deep cuts and faults failed 25 times before and 24 after.

The four that still fail refuse 1 to 5 requests of 56,000 to 70,000, at a load near 0.85. We did not trace those.

Two designs were not built:

- **Moving in small steps.** While the baselines do not fit, every idle lane-second is a refusal, and small steps idle as many and end later.
- **Moving during the reprieve**, when idle allowance costs only depth. A host may rise only to what it had before the latest cut, or the
  budget between two cuts would be passed. In this run that leaves nothing to move to.

Another run refused 1,101 without cause after a cut and the loss of the store. That is [what no system can do](reprieves.md#what-no-system-can-do).
With `fraction = 0.99` in place of 1, the same 2,873 requests are refused in all, and the checker passes it.

## A host that returns

Hosts that were cut off for 0.3 s handed back 217 baselines for which their ledgers showed 15 to 30 ms of room. Their leases had ended
at 3.15 s, and they heard of their exclusion at 3.36 s. The meter dates such a fall from the lease's end, since others may have spent the allowance from then.
The ledger dated it from the hearing. That is 0.21 s of an allowance of 0.107, or 22 ms. So the refusals were right and the record was wrong.

The ledger now has an entry for the lease's end (0347f81). The checker is unchanged, and no host serves any more than it did.

A host that has skipped a version also assumes that it was excluded. The plan could say when each pool was last lowered. We measured the most that this
could give, by dropping the assumption: the three runs refused 10,466, 2,926 and 0 either way. It was not built.

## Copies that meet on one host

A request is sent again when its answer is slow. If the cell has no other host with room, the copy came to the same host and ran again, which
halved that host's useful work. To refuse the copy would lose the request whenever the first one's matcher has stopped. So copies now share a run and
its answers (6e7598b, ebf47a3). Callers' ids need not be unique, so the requests must also agree in content.

| a run can be joined | baselines run twice: 156 random-fault seeds | one fault with packet loss, mean of 12 seeds | refused there |
| --- | --- | --- | --- |
| never | 348 | 250 | 314 |
| if its cell has no other room, or it is a copy | 175 | 136 | 258 |
| **and for 2 s after any copy** | 57 | 22 | 291 |

The checker allows about 150 in that fault's runs. On 24 more seeds of it, the last two rows refused 266 and 286. To keep every run open would cost a healthy host a hash and two copies of each answer.

The 156 seeds (61000 to 61155) failed 8 times before and 7 after, with a mean share of 0.937 and 0.936. Seven public scenarios scored exactly as before, and `overload` 0.9743 against 0.9747.

## Thirteen random-fault seeds

These [passed without their budget changes, or had too little goodput](failure-tests.md#a-fourth-thousand-seeds). Twelve still fail. None is the fault of a cut as such.
A cut divides the budget, and later faults then strand part of it.

| seeds | what we saw |
| --- | --- |
| 50043 50254 50417 50631 50925 | Hosts failed while the store or the planner was away. No plan was written while requests were refused, so nothing was [lent](lending.md#what-cannot-be-lent). In 50043 the survivors had 2.7 lanes, and an even division would have left them 2.75. |
| 50199 | The same, with a planner that reached the store but was cut off from the only region that served. Coordinators pass on only the reports that they get first-hand. |
| 50519 | Three tenths of every role died, and plans stopped 0.4 s later. |
| 50477 | A region's routers went silent. For a second its requests counted twice, and the planner moved 1.6 of 15 lanes away from a slowed region, mostly to the silent one. |
| 50140 50973 | A fault of routers cost 3 and 5 refusals. |
| 51005 | Baselines filled the allowances. It passes now, probably by chance. |
| 50359 50489 | No router was in reach, or the only live region's hosts lost 30% of their packets. |

For 50477 we tried giving nothing to a cell whose report is over 0.8 s old. Its goodput rose from 0.82 to 0.86. But over 80 fleets that lose a region
under a tight cap, refusals fell only from 15,903 to 15,839, so we dropped it. Fifteen of those 80 fail either way. In the six that we read, the survivors'
part of the budget did not fit the baselines.

## Room 96 ms away, of 120

The fleet of `FullRegion.*` refused in 15 of 200 new seeds (62000 to 62199): 28 requests of 2.5 million. With `--stalls 0` it refused 1.
The way leaves 24 ms. The library keeps back 3 and the baseline takes 3, and the simulator stalls processes for up to 20. Only a
[copy from the start](silence.md#requests-with-one-chance) survives that, and it lost elsewhere.

## The ten-second mean

In the shortest run, two faults leave one cell without a matcher. In the other cell of that region, a matcher has just restarted and three of four hosts die. The planner lends none of the
region's allowance. What is left fits 620 baselines a second, and 620 come. A neighbour then averages 1.024 of its budget, and 65 requests are refused.

The checker counts the stranded allowance as capacity, and so sees no overload. To hold 1.01, that region would have to refuse about 56 more baselines that are under its hosts' hard limit.
The planner could instead lower every allowance by 3.5% whenever budget is stranded and the rest is full. That keeps the letter of both promises by answering fewer requests, and needs
a planner and the store. We built neither. Both runs that still show it also refuse requests without cause, and no second passed 1.05.
