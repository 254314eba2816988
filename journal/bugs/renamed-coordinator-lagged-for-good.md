# A coordinator that returned under another name was a laggard for good

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Every node ran, and status said "c1 is silent" until the coordinator that was asked restarted.

**Cause.** Colleagues were kept by name, and never dropped.

**Fix.** When an address in `peers` answers under a new name, the former one is forgotten.

**Test.** `RenamedCoordinator.IsMissedOnlyWhileItIsDown`.
