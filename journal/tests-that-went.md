# The tests that went since 0.5.0

Each passed in 0.5.0, and is gone or renamed. **Two are back only as expected failures.** [A later review](check-of-old-folders.md#tests) checked six others' successors, and tightened one.

| tests | what became of them |
| --- | --- |
| `UnderDelay.DepthCreepsBack*`, `UnderDelay.RefusalsHoldBetweenThePeaks*` | **Their promises stand, and are broken.** `KnownBugUnderDelay.*` ports them to [admission](admission.md), with their times and limits. Both are expected to fail: 0.96 of depth is back at 1.5 s, and nothing is shed where over 0.3 is wanted. |
| `Commands.AKeptDrainIsStored*`, `Commands.APowerCapAboveTheHostBudget*` | Their subject, storing for readers of 0.4.0, is gone. `ADrainThatTheFifthReleaseStoredApart*` and `APowerCapThatTheFifthReleaseStoredInLanes*` test that what was so stored still holds. Both are as strict. |
| `TwoStores.AMoveMarks*`, `TwoStores.AStrayCoordinator*` | The mark is gone. [Backups](confirmed-backups.md) names their successors, which are now as strict. |
| `Layouts.NoRequestWaitsForTrials*` | The search for layouts [is gone](declaring-a-model.md). `AFirstRequestWaitsForNoTrials` follows it, and is stricter. |
| `FormedFleet.ADrainEndsWithItsHost` | Drains [no longer end by themselves](lasting-drains.md), on purpose. The tests that say so are as strict. |
| `FormedFleet.TheDrainOfANumberOrALabel*`, `Commands.AnEndedStageStoresNoFigure*`, `LeaseRules.AnOldCellsAllowance*`, `test_new_nodes_beside_an_old_cell*`, `test_no_product_is_added*` | Their subjects are gone, as [a review](review-of-replaced-tests.md) confirmed. |
| `test_a_host_that_had_claimed*` | That review found that a promise went with it. The changelog has the upgrade step. |
| `Commands.AnEarlierReleasesCommand*` (2), `FleetClockTest.ColleaguesOfAnEarlierRelease*`, `FormerAllowances.*` (4), `FormerDrains.*`, `FormerMatchers.*`, `Lineage.*FourthRelease*` (2), `MatcherBook.*OfTwoReleases*`, `OneLink.*WhosePulsesStateNone`, `Restores.*FourthRelease*`, `StepBook.AnEarlierReleases*` | Their subject is gone: nodes and commands from before 0.5.0, which [are refused](retiring-old-releases.md). |
| `Spares.*` (4) | Their subject is gone: `mesh/spares`, which [frames](fixed-frames.md) replaced. |
| `UnreadItems.*` (2) | Their subject is gone, as a review confirmed: routers decode no items in a frame. |

## Tests that were added after 0.5.0, and then replaced

A second, model-run review read fcf0bd18 and 398e7b17, and ran the tests of the second. One timing had changed without need, and is restored. No promise that stands lost a check.

| test | verdict |
| --- | --- |
| `*kept_alive_on_both_sides` | As strict for the caller's side, which is unchanged. The service's side is reversed on purpose, and now counts one connection for each call. |
| `ReadsEveryFramingOnOneConnection` | The same three framings, and a fourth. Only the count of one connection went, with its promise. |
| `RepeatsOnlyARepeatable*` | As strict. A service that closes after a response still costs no call, and now no request at all is sent twice. |
| `*started_amid_a_copy*` | The same assertions, on versions 20 s apart where they were a day apart. A host no longer loads the old pair at all, which the next test shows in both orders. |
| `test_a_mix_is_not_served_while*` | Was an expected failure. It is stricter: no answer where three were allowed, both orders, and recovery. **Its pause had fallen from 60 s to 50.** It passes with 60, five times of five, so that is back. |
| `test_a_mix_is_not_served_after*` | Was an expected failure. It has the same times, allows no answer, and requires recovery after `touch`. |
| `test_a_hidden_history*`, `test_a_hidden_sort*` | Were expected failures, which asked a misdeclared model for the right answer. They now ask for an error that names the cause, on the same inputs and more. That is as strict against a wrong answer. |

## Renamed with majorities

`Reshaping.ACellThatGrewAfterTheBackup*` and `Reshaping.ACutIsMadeUpForThoughOtherHosts*` are now `AddedHosts.*`, with the same limits, and also run with hosts' own claims.

Seven tests expected progress with exactly half of the coordinators, which is given up on purpose. Each has a [successor with an odd number](majorities.md), which a model-run review found fair:
`Handover.AMovedHostServesWhileHalf*`, `Handover.MatchersThatForget*`, `InTheDark.NodesWaitIfHalf*`, `PartialRead.SpendsNothing*`, `PeerLists.OneThatRestartsAlone*`, `Release.NeedsOnlyHalf*` and `Rolls.NoneIsBelieved*`.
The author's own reading was less kind to the second: its matchers no longer serve, so other tests now check what the host remembers.
The eighth, `FullOnesAcknowledgeNoChangeButHoldUpNone`, **has no strict successor**: full folders at a majority now hold changes up.

## Exceptions that the guarantees gained

`one_call` and `second_calls = false` are new, and off by default. With either, a fault can refuse more than the promised 0.01%. The guarantees say so, and for `one_call` that is a miss and no fix: it was meant to keep all four promises.
`KnownBugOfOneCall.*` and [the known issues](../README.md#known-issues) state each case.

With majorities, the guarantees say that a fleet can go on without a change if the store and a coordinator's folder both go back while its other holders are away. That is an exception to the third promise, and no fix.
[It happened](check-of-routers.md#changes-and-versions) in five of eight real runs. It has since been [closed by a wait](old-folders.md).

These came later, and are no fixes either:

- A sole server's old snapshot that hears nobody goes on alone, and so does a store that goes back with its memory. [No design can tell those](old-folders.md) from a sound start.
- A false statement about a model that no check shows gives [wrong scores](last-wrong-rankings.md).
- Seven known issues are now stated as limits, such as a silent region's floor, the time for a second try and poison requests. Nothing about them was mended. Four others that had moved with them are listed as bugs again.
