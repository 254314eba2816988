# What random faults still refuse, by cause

## The problem

Most refusals in random faults come while no host is in reach or the baselines do not fit. The rest could be our own doing, so we sorted them.
All figures are simulated. Free processors keep a lack of processor time out of the count; [pressure](pressure.md) has that.

    tariff lab simulate scenarios/fleets --seeds 40001..41500 --no-scoring --machines free

No run had a late or lost response, a lost change, a fallen version, a second over 1.05 of a budget or ten over 1.004. Of 1.34 million refusals, 1,260,498 had no way
to a host and 36,299 met an overload. For each run with over 100 of the other 39,752, we read its faults beside each quarter-second's spend and refusals. A run counts under its main cause.
The counts are from before the mends, and a cause that was not mended rests on that reading alone.

| cause | refused | runs over 100 | outcome |
| --- | --- | --- | --- |
| Every way that is left loses packets. | 16,798 | | See [packet loss](packet-loss.md). |
| The store is back, and no coordinator is asking it. | 7,231 | 40355 | Mended: 0. |
| Both matchers restart while no coordinator runs, though the store does for part of the time. | 6,094 | 40276 41091 41196 | **Avoidable, and not mended.** |
| A node restarts, and neither the store nor most coordinators are in reach. | 3,617 | 40348 40372 40676 41012 | No safe design serves. |
| Hosts fall silent along with a matcher, under a divided budget. | 3,604 | 40017 40483 40528 41480 | No safe design lends. |
| A whole region stops 0.6 s after the only other one's routers have returned. | 693 | 40183 | **Not mended.** It is 455 now. |
| A gateway's cells lose their hosts, and it waits before it takes spares. | 432 | 40115 40171 40371 | Mended: 0. |
| The only room is 45 to 50 ms away under a deadline of 60, and a third of it goes. | 114 | 40221 | The edge of an overload that refused 453 more. |
| Under 100 a run | 1,169 | | |

Seven more runs had a goodput of 0.42 to 0.80 in an overload. Six lost matchers along with hosts under a divided budget. We did not trace 41226.

## What was mended

**Reads that hang together.** A coordinator kept four reads under way, 0.1 s apart. With the store down all four hung for 2 s, so it asked during 0.4 s of every 2. In 40355 it missed
a store that was up for 0.9 s, and the fleet served 3 s later than it could. Each read that hangs now spaces the next 0.1 s further. The real client also retries within a call, so it probably lost less.

**Spares.** A gateway took a spare for a cell that had not worked for 1.2 s. With half of the cells empty, some gateways refused for that long while other cells ran optional work.
The wait is there so that a lack of processor time opens no links. A matcher that says that it has no hosts is not short of time, so while any cell is crowded a gateway now takes it at its word.

## What no safe design avoids

**Restarts in the dark.** [Catching up](catching-up.md#what-it-lost-and-partial-reads) has the argument for a restarted host. Hosts that stayed up do not help their restarted matchers either.
In one history the matchers died and came back. In another they were cut off from the hosts, took a cut, told the planner that the silent hosts' allowance was free, and only then restarted.
The hosts and the new matchers see the same in both, and to serve in the second overspends. A design that never frees a silent host's allowance could serve, and would refuse under each cap instead.

**Stranded allowance.** [Lending](lending.md#what-cannot-be-lent) has the argument: a matcher and hosts that go silent together may be serving behind a cut. A lease from the planner would only choose which
side stops. In these runs the faults that took the matchers mostly took the store too, so it would have stopped the survivors.

## What is avoidable

Routers could read the store themselves when no coordinator answers. They must take only released versions, or a later poll could miss one that a host has. So each release would need a second write,
and every router the store's credentials. That buys three runs in 1,500, in which all routers of a one-region fleet restart while all its coordinators are away. We did not build it.

In 40183 the returning cells wait for their paused hosts, and the gateways for most of the cells. Without the second wait, `Return.TheFirstCellBack*` fails.

## The ten-second mean

Two promises can contradict each other. This fleet strands half of east's budget for six seconds, and west then averages 1.029 of its own over ten:

```toml
seed = 1
duration_s = 22
regions.east = { hosts = { gen2 = 12 }, budget = 0.4, rate = 1400, rtt_ms = { west = 30 } }
regions.west = { hosts = { gen2 = 4 }, rate = 800 }
events = [{ at_s = 8, for_s = 6, do = "kill", region = "east", fraction = 0.5, role = "all" }]
```

West spends its whole budget until the fault, as it should. Then it gets more baselines than fit, with nowhere to send them, and may refuse none below its hard limit. After 2.2 s at 1.046, the ten seconds
that end then hold more than 1.01. Paying back afterwards cannot mend those. The checker excuses an overload, but sees none, since it counts the stranded allowance as room.

So a design must refuse below the hard limit or pass the mean. West's hosts cannot tell this from a true overload. To hold the mean, they would refuse another 3.5% of their capacity in every overload under a
divided budget. The planner could do it only where it sees stranded allowance, but the faults that strand it often stop the planner. We kept the promise about baselines, and built neither.

## False hard limits

A cell whose hosts stall has long queues, and said `OVER_HARD_LIMIT` for them. We ran 20 small fleets under stalls and squeezes, of which three named it falsely.

| the matcher names no hard limit | falsely named | what else |
| --- | --- | --- |
| before | 588 | |
| unless its hosts lately spent 0.85 of their shares; it says `NO_TIME` | 127 | It also relabelled up to 7% of a true overload, whose callers then tried until their deadline. |
| while most of its hosts have timed out in the last second; all its refusals say `OVERLOADED` | 15 | Up to 14% more refusals, since callers retry a `NO_TIME`. |
| **the same, for hard limits only** | 19 | |

In the first design's remaining cases the cell was at its limit, and only its region was not.

Two of the seeds 40001 to 40300 still name one falsely, with processors that cost time. In 40099 it is 6 refusals in a squeeze. In 40091 it is 516, in the half-second after a squeeze that had left
nothing running for six. We think that those hosts were short of allowance as after a pause, for which the checker makes an exception, but did not trace it.
Which seeds do so changes with any change of timing: a few commits later they were 40101 and 40285, with 18 and 10.

## Rules that we tried to do without

Each was turned off for the fault tests. Without the wait for a region's cells, the standby's takeover by capacity, or the penalty on a failed matcher's partner, one to three tests fail.
None fails if the owner ignores which hosts the standby finds out. That stays: an owner that feeds nobody notices a paused host only after 0.8 s.

## Against 0.1.0, on 1,000 new seeds

`tools/compare-seeds 60001 61000` at 8ed654d gave 43,153 refusals outside overload and outage, where ca59129 has 28,313. The aim was a tenth of that. We read the worst runs.

| seed | ca59129 | 8ed654d | cause |
| --- | --- | --- | --- |
| 60615, 60735 | 24 | 13,923 | One of two regions is gone with its coordinators, and the other's routers restart. By our reading this is [the half that may not serve](catching-up.md#what-it-lost-and-partial-reads), where witnesses used to let it. |
| 60955 | 8,052 | 7,631 | Routers restart while no coordinator runs, as above. |
| 60557, 60037 | 880 | 4,420 | The only room is 45 to 50 ms away under a deadline of 60. That region refuses at two thirds of its budget. **Avoidable, and not mended.** |
| 60877 | 0 | 2,474 | A cut-off region's routers restart. Not traced further. |
| 60572 | 0 | 1,186 | A bug, now mended. |

In 60572 all hosts restarted while one matcher was paused. A plan that idle hosts could wait for came between a host's hello and the reply to its read, so the reply named a version that the host lacked.
A host asks only once, and then waits for both matchers. The matcher now sends the version before the reply.

Seed 70991, with processors that cost time, has a ten-second mean of 1.014. Its hosts slow threefold while half of the other region is paused under a divided budget, which looks like the case above.
