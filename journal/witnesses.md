# Restarts without the store

## The problem

In 16 of 1,008 random-fault runs, cells or the whole fleet stood idle for seconds while nearly every process ran
([the seeds](failure-tests.md#a-third-thousand-seeds)). A restarted matcher waited for its partner or the store. So did a restarted host, if either
matcher had restarted since the store went down, however long before. All figures here are simulated.

We had [argued](failure-tests.md#a-restarted-matcher-without-its-partner-or-the-store) that the matcher must wait: its neighbours have the same memories
whether its predecessor was dead, or was behind a cut and let their allowance be lent. That is so only if the predecessor may confirm without
them. Make it wait for them, and the two histories differ.

## The rules

| who | rule |
| --- | --- |
| a restarted matcher | may feed hosts once it is as new as a *group*: a coordinator, and a quarter of the hosts whose *memo* names that coordinator |
| a matcher | confirms a version for silent hosts only when every possible group has a member that holds it |
| the planner | takes two matchers' word together only if each names the other's *life* as its partner |
| a matcher | vouches to a restarted host if it has read the store, or has heard that host vouch for a version no newer than its own |

The memo lists the coordinators that a matcher waits for. It drops one that is down, once over three quarters of the hosts have the new memo, so
that a dead coordinator holds up no lending.

## Why it is safe

It assumes that a seat has one process at a time, and that an address names one coordinator. No disk is used. A node
*vouches* only if its version is as new as any that it had in an earlier life; a coordinator does once it has read the store.

**No host's version falls.** A host gets versions only from its two seats, so it needs from each a version as new as any that the seat passed it. A matcher
that has read the store has one. So does a matcher that heard the host vouch, and is no older: the host had closed its link to the predecessor by then, and
whatever came later came from this matcher.

**Nothing lent is spent.** Say that the planner ended a hold at version V on the word of lives A and B. A link carries the version before any work, so it
is enough that every later life that feeds hosts has V. It became trusted in one of three ways.

1. By a read. That began after its predecessor had V, so V was stored.
2. By a group. When its predecessor confirmed, either over three quarters of the hosts had V, and one of them is in the group, or every coordinator that a
   quarter's memos could name had V. A coordinator is named anew only when it is as new as a matcher that has read the store.
3. By its partner. If that is a later life too, it has V by induction. If it is B, then B named A as its partner when it confirmed, so it met A's successor only
   afterwards, holding V. B takes a life only from a beat sent after its latest link to that seat came up, never from one that lay in a buffer.

A successor on an old version counts the hosts that the cell had then. So after a change of the cell's hosts, or a change that the matcher missed, it confirms
nothing until all of its coordinators have that change.

Step 3 was missing before, and that was a fault. The owner confirms a cut and restarts; the standby, which lacks the cut, vouches for the new owner; then the standby
learns of the cut and confirms it too. The planner had both seats' word while the new owner fed hosts on the old allowance. No random run had found it. `ConfirmingInTurn` plays it.

`Amnesia` puts nodes behind a cut, one-way or not, while allowance is lent or lowered. It pauses some, and restarts others on the far side. It counts each answer from a host whose allowance the store no longer covers, which
is far stricter than the 1.05. `WeakenedRule` has one kind of node lie, and expects harm on the same seeds.

Seeds 1 to 1,200 show no harm; the suite runs 24. We also broke the code in eight ways. `Amnesia` caught five within 20 seeds, such as confirming with half of the hosts,
or dropping a coordinator before the hosts knew. The other three each skip a comparison of versions, and `Witnessing` now has a test for each.

## What it gave

Random faults on the twelve fleets of the [failure tests](failure-tests.md#what-random-faults-broke-next). The later columns include a few other changes since ff989cd.

| | before (ff989cd) | with a second kind of group (5d434ed) | with one kind (37908c2) |
| --- | --- | --- | --- |
| of the 16 seeds, fail | 16 | 5 | 5 |
| new seeds 46000 to 47007: fail | 47 | 47 | 47 |
| their refusals | 291,727 | 281,679 | 279,650 |

The kind was rarer among these seeds than among the old, so their rate did not move. Three of them refused far less or gained much worth, 46353 going from 13,113 refusals
to 2,274. Two refused about 400 more (46407 and 46697), and 46613 lost worth. We did not trace those to these rules. The public scenarios' shares of optimum moved by under 0.001 at 5d434ed.

To separate the rules from other changes, we ran new seeds 47008 to 48015 at fd88414, and again with witnesses and the vouching for known hosts switched off. Failures fell from 39 to 31 (nine mended, one new),
refusals from 267,901 to 252,337, and the mean share of optimum rose from 0.935 to 0.937. None broke a promise other than by refusals or goodput.

On real processes at 37908c2's rules, with six hosts, the store down for 10 s and every router killed for 1 s of that, 130 requests of 1,656 were refused, 118 of them in that second. The old code refused 816
in the simulator. That is one run, on a machine with a load of 65.

## What lost

**Hosts alone as witnesses** (5d434ed). Three quarters of the hosts could vouch with no coordinator, if they had heard from the predecessor within 2.5 s. A matcher then had to wait that long
before confirming for a cell whose hosts were nearly all silent, and after its own start. None of the 16 seeds needed it, and no new seed refused even 150 fewer with it. But with one region's hosts paused under a
fleet cap (46073), refusals rose from 1,139 to 2,718 and goodput fell from 1.00 to 0.85. It also rested on clocks.

**Witnesses under every budget** (37908c2). A coordinator and a quarter of the hosts that fall silent together may be a group behind a cut, so their allowance cannot be lent. We killed one region's hosts of three, under
a fleet cap that baselines fill to 0.75, along with half of the coordinators, or that region's. About 1,200 requests were refused, against 1 or none before. Whoever may serve without the store cannot be lent from, so the plan now chooses:
where baselines take 0.45 of the budget, memos name no coordinator. Those runs refuse nothing again, and the same 11 of the 16 seeds pass.

**Larger groups.** With half of the hosts in a group, lending would outlast the loss of a coordinator and more hosts, and a matcher would need more of them to serve. An idle cell is worse than
idle allowance, so we kept a quarter. We did not measure this.

## What still waits

A restarted host waits for the store while one of its matchers is silent, or if one restarted with it. That idles the fleet in four of the five seeds left (40168, 40360, 40495 and 40540), and hosts
in about six of the new thousand, by our reading (46120, 46673, 46757, 46767, 46791 and 46925). The fifth, 40017, is idle only until half a second after its matchers return.

Take a matcher A, a coordinator and the store on one side of a cut, and the other matcher and coordinator on the other. A must go on passing versions to its hosts, or one dead machine would hold up every change.
One of those hosts then restarts on the far side. Nobody there can tell this from a world in which A's side died before the last version, and only that world allows the host to serve.

| design, not built | why not |
| --- | --- |
| A matcher that loses its partner holds new versions back for a second or so. | It covers only restarts within that time, and spends half of the 2 s in which a change must be in force. |
| The plan bars a silent matcher from passing versions on, until its partner has heard that the bar is lifted. | If the matcher returns while the partner is away, the cell stops, with the store up. That is the commoner fault. |
| The host reads its last version from its disk. | The disk may be old. |

Other returns are quick. We paused, killed or cut off all of a cell's hosts or routers for 0.3 to 3 s, in 540 runs. The last refused request was sent at most 0.51 s after the fault ended. The slowest were cuts of
0.7 s, whose links wait for TCP to resend.
