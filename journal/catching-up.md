# Catching up without the store

## The problem

A restarted node must not serve a version older than one that it had. Only the store could tell it so, or neighbours that had not
restarted. `dark_restarts` refused 63% of its requests while every coordinator was up and knew the newest version.
[Witnesses](witnesses.md) covered a restarted matcher only, and cost memos, tight budgets and waits in lending.

## The choice

Whatever set of nodes may answer a restarted one must meet every set that may pass a version on. With n coordinators, W must hold a
version and n - W + 1 must answer. No timeout escapes that, since the dark side cannot know that the store is down for everyone.

| W | changes stop when | catching up stops when |
| --- | --- | --- |
| 1 | never | any one coordinator is down, or has restarted since the store went |
| a majority | half are down: one of a region's two, in every region | half are down |
| half (chosen) | over half are down | half are down |

Fleets have two coordinators a region, so n is even, and losing exactly half is a common fault. A majority would have stopped every
cut then, and gains nothing for it.

A coordinator's word that it holds a version must not outlive its memory. Recovery protocols usually carry a vector of restart
counts for that. Leases already rest on clocks, so here a word lapses after a second, and a restarted coordinator waits that long before it polls.
`model/release.pml` finds the fault without the wait.

A change is acknowledged only once it is released. Otherwise a cut could be acknowledged and reach no host.

## What it gave

`tariff lab simulate scenarios/dark_restarts.toml`, at 3c13f52:

| | share of optimum | refused | without cause |
| --- | --- | --- | --- |
| before | -1.15 | 63,761 | 58,817 |
| after | 0.919 | 2,108 | 0 |
| after, with the store up | 0.918 | 2,098 | 0 |

On real processes, before partial reads, with three machines of 4 cores for the fleet and three for the callers, seeds 16 to 18 gave 0.903, 0.914 and
0.902. None of 303,718 requests was late or lost, and none was refused without cause. Up to 5% of a machine's time was stolen. The checker could not
tie most sampled answers to their grants, which needs clocks within a millisecond, and those machines' were not kept so. An earlier run
on one machine of 8 cores had 9 late answers, when the mass restart stalled the callers beside it.

On one machine of 5 cores, with each sender in a process of its own, the same seeds gave 0.894, 0.896 and 0.888, and 0.880, 0.900 and 0.889 with the store up. Nothing was broken.
Starting 57 processes there takes half a second, which the simulator does not charge. While the senders shared one process, that start made 318 to 441 answers late by their stalls, store or no store.

## What it lost, and partial reads

With over half of the coordinators down, the rest no longer plan. And with the store down and half of the coordinators too, a matcher that
restarted without its partner waited, where witnesses had let it serve. Of 400 random-fault seeds at d086cda, three with 32,391 unexcused
refusals had half of every role down (7011, 7110 and 7366).

**No design lets a host serve then.** Split the coordinators into halves A and B. A change must go through while B is down, so it also does while
B is only cut off. Let A pass it to one matcher, and that to a host, which then restarts on B's side with the other matcher. That side
sees just what it would if A, the store and the first matcher had died before the change. To serve in the second history is to let a version fall in the
first. Weights and grids only choose which half may not take changes, and leases only postpone the choice.

**A matcher can.** It lowers no host's version. It can only feed hosts that missed a cut, after their allowance has gone elsewhere. The same two histories
show the price: while half of the coordinators are out, either that half serves restarted matchers, or the other frees silent hosts' allowance.

| who wins | when | why |
| --- | --- | --- |
| freeing allowance | the missing half is one region's | Its hosts are often lost with it, and the other region needs their budget. |
| the restarted matcher | any other half | An idle cell is worse than allowance that stays in its cell, where it is still lent. |

Hosts that have the cut enforce it themselves, so a pool whose hosts are all heard waits for no coordinator. No quorum of hosts is needed, and no memo.

| seed (`--machines free`) | refused without cause, before | with partial reads |
| --- | --- | --- |
| 7110 | 3,934 | 0 |
| 7366 | 2,062 | 0 |
| 7011, where every host restarts as half of all roles die | 26,365 | 26,587 |

The model found two more things once its hosts were put in different pools. A successor that has forgotten a cut can lend the allowance of a pool that
confirmed it to one that did not, so promises now wait for a read. It was not enough that the owner merely choose planned shares until then: Spin found a
share that a later version turns into a loan. And a host used to take, from a matcher that lacked its version, as much as the other had last offered. That loan may
have ended unheard, so the rule is gone.

Pairing later showed that a host threw away its whole window for a dip in its share that had ended over a second before. That cost 7 refusals in
300 seeds of `FullRegion.SeldomRefusesAsItFills`, and is mended. Besides those, the 300 seeds had 13 refusals without partial reads and 12 with them.
That is about the test's limit of 2 in 50, so any change of timing may fail it.
