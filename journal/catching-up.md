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

## What it lost

With the store down and half of the coordinators too, a matcher that restarts without its partner now waits. Witnesses let it serve
on one coordinator and a quarter of its hosts. And with over half of the coordinators down, the rest no longer plan.

Of 400 random-fault seeds at d086cda (`tariff lab simulate scenarios/fleets --seeds 7001..7400 --no-scoring --machines free`), 14 broke a
promise, all by refusals. Three of the four with over 300 unexcused ones are of one kind: half of every role is down, which takes the store
too, and a node then restarts without its neighbour (7011, 7110 and 7366, with 32,391). By their faults, witnesses would have served the
last two. To let exactly half answer a poll, a version would need a majority. A weaker poll for matchers alone would do, since they need
only the settled version, but then no hold could end while half of the coordinators are down, as when one of two regions is lost.
