# Forks of the store hid a lost change, and could stop its holder's region

**Found by** an independent, model-run check of the store, on real processes, and by a model-run reading of the [earlier fix](rewound-store-counted-past-a-cut.md).

**How it showed.** The store went back to an older disk while the one coordinator that held the last changes was paused.

1. If the store then took over 64 changes, was refilled twice, or took a change and was refilled, the holder gave its change up and the history did not say so.
2. If the store took a cut and was emptied as the holder returned with a higher number, the older branch was written back and the cut was gone.
3. A holder that could not reach the store stayed at its version. Its word released nothing, so with one more coordinator down no change was taken, and restarted nodes in its region never became ready.
4. The older branch's higher number spread through the routers, and lifted a later cut that was safely in the store.

**Cause.** Descent was guessed from the last 64 receipts, the size of a leap and the operators' clocks. And only higher numbers were passed between coordinators, so only the holder knew of the fork.

**Fix.** Each version carries a version vector (`policy/lineage.h`). A rewind cannot be seen when it happens, so there is no moment at which to note a branch point. But a process
can see whether the version that it builds on has its own last change. While it does, its changes form one run, and the run's last version stands for all of them. Otherwise it starts a new run.
One look-up then tells whether a version has another's last change, after any number of changes and refills. A refill that gives changes up enters them and itself, so the loss is told once.

A coordinator that is offered a fork sends its own version back. Whoever has a version that the store does not account for treats the store as behind, and refills it with the
policy that was changed last. So the holder need not reach the store, and nobody adopts a version that lacks a change.
A router declines what another router offers if its own policy was changed later. It takes whatever a coordinator offers, since no coordinator may have the change that it holds.

**Weighed, and not built.** A list of all changes grows without bound. Hashes at doubling distances show only forks from before a common checkpoint. The store's history is gone once it is emptied.
To merge two changed policies needs their common ancestor, which nobody may have, and would put in force a policy that no operator wrote.

**Cost.** Up to 17 bytes a version for each coordinator process that has made a change, and at most 64 of those. A holder from before them causes a refill that says "any changes that only that one had are lost".

**What it does not do.** A restore accounts for every lower number, as its entry says. A disk from before the restore can still take a change afterwards. The clocks then decide, and only while the store has that change.
Changes made by release 0.2.0 are known only by their receipts.

A random play of rewinds, pauses, cuts and restarts (`StoreInTurmoil.*`) then showed that a refill must enter all runs of what it gives up, not only the last: 15 of 400 seeds ended on a version that did not account for an earlier one.
After that, the coordinators settled in all of 1,000 simulated seeds.

An independent, model-run check of this fix found two more. An hourly `apply` that made no difference counted as a change, and so cost a lost drain its place; it now enters no run.
And a change by a coordinator of 0.2.0 erased both marks of a restore, so a late holder caused a needless refill. The restore now writes itself into the lineage, which that release passes on.

**Tests.** `Lineage.*`, of which the first compares 160,000 pairs of versions with their true sets of changes. Seven new cases of `OvertakingStore.*`, and `ForkedStoreThatLost.KeepsItsChangeInForce*`, failed before.
`IsRefilledOnceTheHolderReachesIt` expected the lost cut to stay lifted while the holder was cut off from the store, and is replaced by `IsRefilledThoughTheHolderCannotReachIt`.
