# Telling histories apart without numbers or clocks

## The problem

Independent, model-run checks lost acknowledged changes in about ten ways that had one cause. A swap, a release, a poll, a restore, a recovery and a backup each took a higher number
or a later time to mean more changes. That fails once a store has gone back, or there are two.

## Comparing marks in etcd

etcd compares only whole values, revisions and counts of writes. None of these options was timed.

| option | verdict |
| --- | --- |
| Compare the key's revision. | A store that has gone back uses revisions again too. |
| Compare the whole stored version. | A change would carry three copies, and etcd takes 1.5 MiB by default. |
| Add the mark to the key that holds the number. | Older guards and coordinators would call that damage, so no store could be upgraded in turn. |
| Compare the writer's receipt. | Receipts have no checksum. A member with a damaged one would silently stop applying writes. |
| Put the mark in front of the stored version, and require the value to lie between two bounds. | Taken. The checksum covers it. Older programs read the field twice, or skip it. |

## What a restore gives up

| option | verdict |
| --- | --- |
| Every version with a lower number. | The former way. A fast clock gave up changes that had yet to be made. |
| Only the histories that it names. | Exact. But each region that was cut off during the restore of a backup would return as a second history, and stop all hosts from starting. |
| Those that it names, and, while it is in the store, any that has only earlier restores. | Taken. |

Nothing in a history says whether it came before a restore, or after it on an older disk. What the store holds now came last, unless the store has gone back once more.
So an unnamed history yields to the store, and never the reverse. One case is left: the store goes back past a restore, takes a change, and is then given the disks of that restore again.
The fleet takes that for the restore itself, which is also what the operator has just done.

**We guessed wrong** that a restore need not list what nodes merely claim. Hosts that held a lost restore then refused every later one. So it lists their restores' ids, which give up nothing in the store.

## A folder for each coordinator

[If every disk and process forgets a change](forks-and-restores.md#what-can-be-known), nothing can bring it back. An etcd without guards forgets one if a single member returns with an old disk.

| option | verdict |
| --- | --- |
| At a cold start, ask every member of etcd. | No start while one is down, and `--store` may name a load balancer. |
| Save every version. | A flush on the coordinator's thread for each plan. |
| Save each change, and use the file only if the store lacks it. | Taken. An ordinary restart is just as it was. Plans since the last change can still be lost, so after such a fault and a restart of all nodes, a host can state a lower number for the same policy. |

We first left an empty store to start a new fleet, since it names none to look up. An independent, model-run check lost a cap that way at once. So the folder also says which fleet
last had this coordinator's name, authority and prefix.
