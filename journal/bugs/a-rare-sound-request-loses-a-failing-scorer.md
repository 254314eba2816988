# A rare sound request among failing ones loses their scorer (partly open)

- **Found by** a model's review of the fix for [failing requests](failing-requests-took-a-scorer-from-all.md).
- **How it showed.** After a second of failing requests, a sound one of the same surface, tenant and order of value was not given the scorer (simulated).
- **Cause.** Nothing tells it from the failing ones before it runs.
- **Fix.** A host with a lane to spare tries the scorer anyway, if it fails quickly and the best of the other depths lies on the way. Then trying loses nothing.
- **What is left.** Where the best other depth is on another branch, to try is to give that up, since a ranking may not go back to an earlier stage. Either
  the failing requests lose that branch, or the sound one its scorer. Beginning a second ranking after a failure would serve both, and was not built.
- **Tests.** `OrderOfCuts.ARareSoundRequestAmongFailingOnesKeepsTheScorerIfTryingItLosesNothing`, `OrderOfCuts.AScorerThatFailsSlowlyIsNotTriedForNothing`;
  expected to fail: `KnownBugOfCuts.ARareSoundRequestAmongFailingOnesLosesTheScorerToAnotherBranch`
