# A version that the store had lost was forgotten

**Found by** the developers, and shown on real processes by an independent, model-run check of the history of changes.

**How it showed.** Routers handed back a version of another history. If they then restarted with the coordinators, hosts served without its cap. A coordinator that those routers did not dial never knew of it, and restored its own history under that number. On an etcd without guards, one old disk and a power cut lost a change unnoticed.

**Cause.** The copy was only in one coordinator's memory.

**Fix.** The next version keeps the copy until a restore, so every coordinator has it. Relays now hand copies up too, which they never did. Hosts have no whole copy, so the store keeps their names, and matchers give those no version. To stop all starts on a host's word would have let one stolen key stop the fleet. A coordinator also saves its last change in a folder, and takes that up at its start if the store lacks it.

**Cost.** Restarting the holders no longer ends a fork; only a restore does. A coordinator with a folder flushes one file for each change.

**Test.** `NodesAheadOfTheStore.ALostCutIsRemembered*`, `*HostsThatAloneHeld*`, `RoutersBehindRelays.*`, `CoordinatorsWithDisks.*`.
