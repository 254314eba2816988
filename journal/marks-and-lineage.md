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
| Only the histories that it names. | Exact, and taken wherever the coordinators know the last change: for `tariff policy restore`, and for a backup if a majority of them has stayed up. |
| Also, while it is in the store, any that has only earlier restores. | Our first choice. It [gave up later changes](bugs/a-returning-restore-gave-up-a-later-change.md). |
| The same, but only for a *blind* restore, and unless a clock objects. | Our second. It [lost a change if clocks were set back](bugs/a-blind-restore-went-by-clocks.md), and now serves only for restores by 0.4.0. |
| Coordinators that saw the restore name each history as it returns, while they are a majority. | Taken for the rest. It needs no clock. |

Nothing in a history says whether it came before a blind restore, or after it on an older disk. Every disk and message can be the same in both, but for the times of day. So only processes that have run all along can tell, and without them the operator must choose.

**We guessed wrong** twice. A restore must also name what nodes merely claim, or hosts that held a lost change refuse every later version. A claim may come from a stolen key, so it is kept as a digest, and enters no run.
And we thought that to put back a restore's disks was as good as to order it again. An operator who does that has seen nothing.

## A folder for each coordinator

[If every disk and process forgets a change](forks-and-restores.md#what-can-be-known), nothing can bring it back. An etcd without guards forgets one if a single member returns with an old disk.

| option | verdict |
| --- | --- |
| At a cold start, ask every member of etcd. | No start while one is down, and `--store` may name a load balancer. |
| Save each change, on the coordinator's thread. | Our first choice. Plans could still be lost, and [a host's number fell](bugs/folders-did-not-keep-their-promise.md). |
| Save every version on another thread, and release none before half have. | Exact, but full disks would keep a cap from the fleet, and hosts from starting. |
| The same, but a release waits 0.3 s at most. An acknowledgement waits for good. | Taken. The file is used only if the store lacks it, so an ordinary restart is just as it was. |

We first left an empty store to start a new fleet, since it names none to look up. An independent, model-run check lost a cap that way at once. So the folder also says which fleet
last had this coordinator's name, authority and prefix.
