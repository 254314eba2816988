# A lagging coordinator refilled the store alone

**Found by** an independent, model-run check of the store.

**How it showed.** A coordinator that had missed a budget cut reached an emptied store first, and stored its own version above everyone's. The
two that held the cut adopted that.

**Cause.** A refill asked no colleague.

**Fix.** It waits until a majority has said, since the store was found behind, that it holds nothing newer. A majority meets every half that
acknowledged a change; half would not. Unless all have answered it waits 1.5 s for the rest. Meanwhile reads fail, and do not return the old
disk's policy. The cost: with half of the coordinators gone, a lost store stays lost until they return or a backup is restored.

**Test.** `LostStore.IsNotRefilledByACoordinatorThatMissedAChange`, `LostStore.IsRefilledByAMajorityWhileOneCoordinatorIsDead`.
