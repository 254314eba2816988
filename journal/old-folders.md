# Old folders beside an old store

## The problem

[A check on real processes](check-of-routers.md#changes-and-versions) put back the store and one holder's folder, with the other holder of a change away. In 5 of 8 rounds the fleet went on without the change, and
rebooted hosts' versions fell. [We had called this too costly to close](majorities.md#what-is-left), since every restart would have to wait for all members. That assumed that nothing shows whether the store has gone back.

## What cannot be done

Take three coordinators, of which C is away. The store has restarted, and so has A. Compare two runs:

1. Nothing was lost. A, B and the store all have version 10.
2. A and C acknowledged version 11 while B was cut off. A's folder and the store then went back to 10.

A and B see the same in both. If they go on in the first, they lose a change in the second. So they must wait for C, and no test can fairly ask for progress there. They need not wait if the store has not restarted,
or if A has not.

## The rule

The guards already make each restart of the store's majority a new *generation*, with a cluster id of its own, and within one the store loses nothing. A key in the store names the last generation that was found *complete*.
An old copy has an old id there, since it can only run as a new generation.

- A coordinator that starts casts no new vote until it has polled a majority of the others, has heard every member, or has read a complete store. Its folder still counts for the version that it held.
- A store that is not complete answers no read by itself. That needs a majority that has caught up.
- A coordinator marks a generation complete once every member has said that it holds no more than the store. A guard marks one that an operator has ordered, and a pair hands the mark on.

| option | why it won or lost |
| --- | --- |
| Every restart waits for a majority of the others, or for all. | Lost. One dead coordinator of three and one restart would stop all plans, and three servers would not outlast a restart beside a loss. |
| The folder records the generation that it last saw. | Lost. A coordinator that was down while the store restarted would gain nothing, and folders would need a new format. |
| The coordinator remembers its last save in the machine's memory, as hosts do. | Lost. It says nothing after a reboot, and is wrong if the name has run elsewhere meanwhile. |
| Each version names the generation in which it was written. | Lost. A pair of guards cannot hand that on without making a version. |
| A majority that has caught up marks the generation. | Lost. A silent member may hold a version that the old generation stored and nobody released. It can release that later, with one vote, and the mark is then false. |
| Only the writer checks, and votes stay as they were. | Lost. A write that is sent again can land in the next generation, and a voter that cannot reach the store would release it. |
| Plain etcd's raft term stands for its generation. | Lost. `snapshot restore` can give the same cluster id and term again. So a store without guards is never complete. |
| **A key that names the complete generation, marked on the word of all.** | Won. It lies between two keys that every read already fetches, and 0.5.0 passes over it. |

`model/folders.pml` now lets any folder go back, as long as one has the change. It finds a fault without the wait, without the mark, and if two of three may mark.

## Checks

On real processes, three coordinators saved a pin with one away. The store and one holder's folder then went back, and the host's machine lost its memory. The other holder returned 15 s later.

| | runs in which the host served a lower version, without the pin |
| --- | --- |
| before | 7 of 8 |
| after | 0 of 8. The host waited, and served the pin once the holder was back. |

## What it costs

Coordinators wait if the store has restarted since all of them last ran together, and fewer than a majority have run ever since they caught up. Running hosts serve on, and status names who is missing.
The ways out existed before: start the lost name with an empty folder, or run `tariff policy restore` or `tariff store recover`. With plain etcd the first condition always holds.

## Other finds

| find | fix |
| --- | --- |
| No old folder was needed to lower a host's version. A minority that had missed a change answered reads from the old store, since it had long released that version. | The second point above. |
| Nor was an old store. A majority could move to another store while one member was cut off, and that one answered reads from the former store, which is complete for good. In the simulator a rebooted host then served without a change. | A process that has never found its store whole refills it only once every member uses that store. `test_in_a_move_only*` needed a change with one member left behind, which may be cut off at any moment. It now moves all, and then moves one back, with the same checks. |
| A coordinator that had yet to open its folder counted as holding nothing, for a refill. So did one whose folder was read-only, for a colleague with an empty one. | Its beat always states what the folder holds, and such a beat counts for nothing. |
| Release 0.5.0 releases what a colleague merely holds, so upgraded coordinators with full folders were wrong to say that they had not voted. | A beat to 0.5.0 counts as a vote for the sender's version. It also states what is saved, so that 0.5.0 acknowledges no more than that. |

## Tests that asked for the loss

Four fixtures made a fork in just this way: they put back the store and a majority's folders beside a silent holder, and then needed a change to be acknowledged. That is the second run above.
They test what happens once a fork exists, which it still can: after a snapshot that includes the store's memory, beside 0.5.0, or if a name is started empty while its old folder lives.
So they now put back the store's memory too, in one line each, and keep every check. `OldFolderAndOldStore.*` has their old faults, and requires the wait.

| fixture | cases that needed it |
| --- | --- |
| `ForkedStore::Fork` | 18, of `ForkedStore`, `ForkedStoreThatLost` and `OvertakingStore` |
| `TwinVersion::CountUpWithout` | 2 |
| `HostsAheadOfTheStore.AreNamedAndNoChange*` | the 2 with coordinators down |
| `BlindRestore.GivesUpNoChangeThatAnOlderDisk*` | the 1 with witnesses |

Two more of 1,773 simulated tests changed. `Learning.AModelSurvivesARestartOfEverything*` restarts everything and loses a region, which is the first run above. It now has the operator's recovery, which real guards would need there anyway.
`KnownBugOfOneCall.OverlappingFaults*` refused 15 on its seed, too few to show its bug, so it now tries further seeds as its neighbours do. We did not trace what moved that run.

## A snapshot of the only voter

A server's snapshot from before the fleet grew is, byte for byte, the disk of a fleet that never grew. If it hears nobody, it cannot wait without every fleet of one waiting at each reboot. But [two witnesses](check-of-servers.md#an-old-folder-of-the-only-voter) were unused.

- **Other servers in its registry.** It now waits until it hears them. A dead second server so stops the first at its next start, until the operator deletes `sole-voter`. We had rejected that, but a wait is better than a loss.
- **Hosts.** We had feared that a host's word could stop a server. The registry now gains a proof when three first vote, which only a server can make, so a host can only repeat what is true.
  A host asks a silent server twice a second, and a server that is shown the proof stops its roles before it answers.

If it hears neither, a change that it takes stays in its coordinator's folder, and forces a choice when the others return. `test_a_change_that_such_a_snapshot_took*` shows that.

**Wrong guess.** We first stopped the roles in their usual order. The coordinator then acknowledged a change while the router drained, so it now stops first.

## Three smaller faults of servers

| fault | cause | fix |
| --- | --- | --- |
| Revoking a voter set all of a cap aside. | [We had blamed the recovery itself](check-of-servers.md#other-finds). But a server restarted its coordinator as soon as the store had a quorum, so no majority that had caught up was left to take the recovery up. | It waits for that. 10 of 10 runs then set nothing aside for unknown hosts. |
| A server with a full disk trusted revoked keys. | Its roles read revocations only from `ca.crt`. | The process also heeds those that it could not write. Stopping the roles would have stopped a fleet of one. |
| A second region was accepted. | Only the first policy was checked. | A server's coordinator checks each change, and also keeps the region's name. |
