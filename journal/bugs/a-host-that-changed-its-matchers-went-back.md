# A host that changed its matchers twice went back a version

- **Found by** two fault tests of 0.3.0, when they were [restored](../restored-fault-tests.md).
- **How it showed.** In the simulator, a host restarted with other `--matchers` and took a change. Within 5 s it restarted with the first ones, which were cut off, and served their older version.
- **Cause.** A vow binds only a successor with the same contacts. The first matchers still held one, and saw just what they would if the host had been down.
- **Fix.** Every host leaves its version in the machine's memory, under its fleet and name alone. A successor goes by vows only if it finds that version, and has reached it.
  This also stops a thief with a router's key from setting such a host back.
- **Cost.** While no coordinator can confirm a version, a host that restarts with an empty `/dev/shm`, as in a new pod, waits. It used to serve if there was no cap. Each version costs a host one small write to memory.
- **Tests.** `Handover.NorDoesOneThatIsAddedAgain*`, `Handover.MatchersThatForgetAMove*`, `Handover.NorOneThatStartsInANewPodEachTime`, `AStolenRouterKey.AtAllOfAHostsContacts*`.
- **Left open then.** The life in between runs on another machine, and the host is back on its first within the same 5 s. [Claims](../host-claims.md) closed that.

These lost on paper:

| option | why |
| --- | --- |
| A host that finds no vow of its own waits 5 s. | It closes the rest too, but every new or moved host would start 5 s later, with or without `--matchers`. |
| A host that finds no remembered version goes by vows, as before. | New flags mean a new pod, so it would mend nothing under Kubernetes. |
| Coordinators remember each host's contacts. | They may restart, and do in one of the tests. |

A review then found that unnamed hosts of one machine share the file, so that a lagging one lowered it. It now keeps the highest version.
Two writes at the same instant can still lower it. A lock lost, since a paused host that held it would stop the others.

## The wait

We then built the first option, in the simulator: a host that remembers no version serves only 5 s after its start, unless it starts with the fleet. The known bug's test passed.
Of 54 other tests of handovers, growth and membership, two failed. `Handover.NorOneThatStartsInANewPodEachTime` needs a moved host to serve within 3 s. We did not trace `Reshaping.ACellThatGrewAfterTheBackup*`.

We left it out, since it cannot be kept to the hosts that need it. The life in between sees just what a new host sees, while any matchers are cut off or about to be.
The last life sees just what it would after a plain restart. So either every host on a new or rebooted machine waits, also one that replaces lost hosts, or no host restarts without a coordinator.
The bug takes one name on two machines and three starts within 5 s, during a partition. A host that is named after its machine cannot meet it.
