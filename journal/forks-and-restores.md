# Forks and restores

## The problem

If a store went back in time and then took a change, a returning coordinator [chose between the two histories](bugs/a-refill-chose-between-two-histories.md) by itself.
[No design](planning-with-leases.md#can-histories-fork) that takes changes while some nodes are away can prevent the fork. It can refuse to choose.

## The options

| option | verdict |
| --- | --- |
| Never refill without an operator. | Safe. But when all the store's disks are lost, there is no planner until somebody wakes up, though only one answer is possible. |
| Refill only with a copy that has every change of all others. | Taken. Anything else stops writes and pages, and `tariff policy restore` ends that. |

Such a refill cannot fork, because it adds no change and drops none. It could still open the store to a change beside one that a silent coordinator holds.
So it waits for all coordinators, or for a majority that has caught up. That meets every half which has acknowledged a change.

During a fork, only the coordinators of the store's history take part in polls. So there is still one planner, and leases go on. A first try stopped all polls, and with them all leases.

A router's copy is used only if it adds to the store's, or an operator names it. A stolen router's key therefore cannot choose a history.

## What can be known

Compare two worlds. In the first, a cut is made, the store's disks go back, and every node that had the cut restarts or stays out of reach. In the second, the cut was never made, and the same nodes restart or are dead.
Every disk and every message is the same in both. The second is an ordinary cold start, or a region lost for good, and must serve. So the first serves too, without the cut. No design that keeps no other disk can do better,
and that is the edge of the promise. Inside it, there were these options:

| option | verdict |
| --- | --- |
| Take no change until every region has spoken. | A new fleet could not be set up, and a lost region would stop all changes. |
| Leave a cap's timed start and end out of the lineage. | Never forks by the clock. But a router would then take a version that lacks a cap which has begun. Not built. |
| Make no timed change until some router has spoken. | Taken. Until then the change could reach nobody. |
| Answer no read while a signed copy of another history is known. | Taken. Hosts that start wait for the operator, who is paged. A router's bare claim does not count, since its key may be stolen. Nor does a copy from before the lineage's memory, which may be no fork. |
| Store that copy, and its holders' names, in the next version. | Taken later. It [outlasts any restart](bugs/a-lost-version-was-forgotten.md). |

## After a restore

| way to count what the backup lacks | verdict |
| --- | --- |
| Each matcher that it names counts for the whole cap, until heard. | The former way. One dead matcher stopped every raise, and one that it did not name [was not counted](bugs/a-restore-missed-a-matcher-that-the-backup-lacked.md). |
| Wait out a floor's term. | Safe, but 15 minutes without a raise. |
| Count the expected hosts that no matcher reports. | Taken. It ends by itself when all are heard, and needs no new rule in the giver: the stand-in is a silent matcher. |

## What remains open

- If nobody in reach recalls the lost version, a cut-off matcher is missed when the backup does not expect its hosts.
- A fleet that restarts whole across a restore serves after about 8 s under a cap, since leases from before may still run.
- A coordinator that was away for more than a lineage reaches looks like a fork, and pages.
