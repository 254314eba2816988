# A store that was emptied right after the fleet's start got a second version 1

**Found by** an independent, model-run check of the operator's tools, which saw it once. With one of two coordinators 80 ms from the store, real processes showed it in 2 of 6 starts, and in 0 of 18 after the fix.

**How it showed.** The store was wiped and started with `--new` seconds after the first start. It got version 1 of another identity, and the coordinators refused it for good.

**Cause.** All coordinators race to write the first version, each with an identity of its own. A loser's write that is still on the way is sent again, to the emptied store.
Such a false start was refilled over only by coordinators beyond version 1, and they cannot get there without a store.

**Fix.** Coordinators at version 1 refill over it too.

**Test.** `EmptiedStore.IsRefilledOverASecondFirstVersionWhileTheFleetIsAtItsOwnFirst`, in the simulator, which puts that version into the store.
