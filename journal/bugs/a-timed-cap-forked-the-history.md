# A timed cap forked the history, and a region restarted without a cut

**Found by** an independent, model-run check on real processes, in 2 runs of 2.

**How it showed.** The store returned with an old disk, and the coordinators restarted out of the routers' reach. A region that restarted later served an older policy, and spent 1.73 times a lost cap.

**Cause.** The planner ended an overdue cap, which no router could hear of, and so the routers' copy could no longer refill the store. Coordinators then answered reads from the store's history, though they had the other's copy.

**Fix.** The planner makes no timed change until a matcher has reported, and then waits up to 1.5 s for every region. A coordinator that has a copy of another history answers no read, and pages.
The same script now ends in a refill, with no operator.

**Later.** The copy was only in memory, [and is now stored](a-lost-version-was-forgotten.md).

**Test.** `NodesAheadOfTheStore.AnOverdueCap*`, `*AHostThatRestartsWithItsMatchers*` and `*ALostCutCanBeRestored*`.
