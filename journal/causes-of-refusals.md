# What random faults still refuse, by cause

Most refusals in random faults come while no host is in reach or the baselines do not fit. The rest could be our own doing, so we sorted them, twice. All figures are simulated.

## The seeds that break a rule

    tariff lab simulate scenarios/fleets --seeds 70001..71000 --no-scoring

At b57db19, 80 of these seeds broke a rule of the checker. Counting them by rule misleads, since a refusal is charged to the latest event near it, and that is often a bystander.
So we replayed all 80 without the machines' usual stalls. For 59, we also dropped events for as long as the same rule stayed broken, which mostly left two to four.
Each seed counts under its main cause, as a model read it from those events and from the refusals' times and ways. Only the mended cause was traced in the code and proved by a switch.

| cause | seeds, less 70000 | then | at 26ad412 | test that is expected to fail |
| --- | --- | --- | --- | --- |
| The only room is 45 to 50 ms away under a deadline of 60. | 5 109 229 237 405 421 501 517 549 597 605 685 693 701 741 765 797 821 837 845 901 925 941 973 989 997 | 26 | 24 | `*RoomThatTakesMost*` |
| Requests go to a region whose processors stall or are short, by the plan or since their own has failed. | 85 125 149 263 293 433 455 538 565 602 621 665 799 838 853 887 927 991 | 18 | 18 | `*RequestsAreSentToARegion*` |
| The users' own region stalls or is short of processor time, beside a lesser event that is charged for it. | 103 123 413 496 511 633 692 718 823 933 | 10 | 8 | `*ASuddenShortage*`, `*RoutersThatKeepStalling*` |
| Every way that is left loses packets. | 147 344 485 827 924 956 | 6 | 4 | `*PacketLossOnEveryWay*` |
| A whole region's routers or hosts stop, and what was under way has no time for the long way. | 55 111 215 712 719 | 5 | 4 | `*RoutersThatAllStop*` |
| Three hosts fall silent with a request, whose refusal then says `RANKER_FAILED`. | 43 351 589 939 | 4 | 1 | `*ASoundRequestThatMeetsThreeHosts*` |
| The hosts that are left barely carry the baselines. | 227 323 326 | 3 | 3 | `*HostsThatBarelyCarry*` |
| Stalling hosts are taken for full ones. | 181 453 949 | 3 | 2 | `*HostsThatBeginToStall*` |
| [Late hosts lie idle](bugs/late-hosts-lay-idle-while-the-rest-refused.md) while the rest refuse. | 269 333 | 2 | 0 | **mended** |
| Allowance is stranded. | 952 | 1 | 1 | `*ASilentCellKeeps*` |
| All routers restart while no coordinator runs. | 795 | 1 | 1 | `*AllRoutersThatRestart*` |
| Five refusals after hosts resume, not traced. | 659 | 1 | 0 | |

The mended cause had a part in others too: 70845 refuses half as many. But most of the seeds that now pass were near their limits, and as many may have come to fail. On 90001 to 90200,
which we had not tuned on, 24 broke a rule before and 21 now, with the same share of the optimum. Refusals without cause went from 1,017 to 744, and false hard limits from 51 to 63.
All 1,000 were played again at 7fc402e, and 82 broke a rule, so the count as a whole has not fallen. Seed 70991 also passes [the ten-second mean](#the-ten-second-mean).

**Why the commonest cause stays.** Over 45 ms, a baseline comes back after 53 ms, and the caller must give up at 58.5. The simulated machines lose 3% of their time in stalls of 1 to 8 ms,
and 3.6% of such requests are refused. Without stalls none is. Over 50 ms nearly all are, though the checker counts that way as in reach, since it leaves out the hops within a region.
[Sending each request twice](silence.md#requests-with-one-chance) cost more than it gained.

**The next two** would need the plan's shares to follow processor time, which it does not measure. We did not try that.

## An earlier sorting, of all refusals

Free processors keep a lack of processor time out of the count; [pressure](pressure.md) has that.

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

Beside stranded allowance, two promises contradict each other: a region must refuse baselines below its hard limit, or pass 1.01 over ten seconds. We kept the one about baselines.
[Its entry](bugs/ten-second-mean-beside-stranded-allowance.md) has the argument, and the part that depth now repays.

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
