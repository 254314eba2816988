# The tests that went since 0.5.0

Each passed in 0.5.0, and is gone or renamed. **Two are still owed a successor,** and six have one that nobody but its author is recorded to have checked.

| tests | what became of them |
| --- | --- |
| `UnderDelay.DepthCreepsBack*`, `UnderDelay.RefusalsHoldBetweenThePeaks*` | **Their promises stand, and they have no strict successor.** Ported to [admission](admission.md), both fail: 0.96 of depth is back at 1.5 s, and 0.11 is shed where over 0.3 is wanted. The product must be mended first. |
| `Commands.AKeptDrainIsStored*`, `Commands.APowerCapAboveTheHostBudget*` | Their subject, storing for readers of 0.4.0, is gone. `ADrainThatTheFifthReleaseStoredApart*` and `APowerCapThatTheFifthReleaseStoredInLanes*` test that what was so stored still holds. No review is recorded. |
| `TwoStores.AMoveMarks*`, `TwoStores.AStrayCoordinator*` | The mark is gone. [Backups](confirmed-backups.md) names their successors. No review is recorded. |
| `Layouts.NoRequestWaitsForTrials*` | The search for layouts [is gone](declaring-a-model.md). `AFirstRequestWaitsForNoTrials` follows it. No review is recorded. |
| `FormedFleet.ADrainEndsWithItsHost` | Drains [no longer end by themselves](lasting-drains.md), on purpose. No review of the tests that say so is recorded. |
| `FormedFleet.TheDrainOfANumberOrALabel*`, `Commands.AnEndedStageStoresNoFigure*`, `LeaseRules.AnOldCellsAllowance*`, `test_new_nodes_beside_an_old_cell*`, `test_no_product_is_added*` | Their subjects are gone, as [a review](review-of-replaced-tests.md) confirmed. |
| `test_a_host_that_had_claimed*` | That review found that a promise went with it. The changelog has the upgrade step. |
| `Commands.AnEarlierReleasesCommand*` (2), `FleetClockTest.ColleaguesOfAnEarlierRelease*`, `FormerAllowances.*` (4), `FormerDrains.*`, `FormerMatchers.*`, `Lineage.*FourthRelease*` (2), `MatcherBook.*OfTwoReleases*`, `OneLink.*WhosePulsesStateNone`, `Restores.*FourthRelease*`, `StepBook.AnEarlierReleases*` | Their subject is gone: nodes and commands from before 0.5.0, which [are refused](retiring-old-releases.md). |
| `Spares.*` (4) | Their subject is gone: `mesh/spares`, which [frames](fixed-frames.md) replaced. |
| `UnreadItems.*` (2) | Their subject is gone, as a review confirmed: routers decode no items in a frame. |

## Exceptions that the guarantees gained

`one_call` and `second_calls = false` are new, and off by default. With either, a fault can refuse more than the promised 0.01%. The guarantees say so, and for `one_call` that is a miss and no fix: it was meant to keep all four promises.
`KnownBugOfOneCall.*` and [the known issues](../docs/known-issues.md) state each case.
