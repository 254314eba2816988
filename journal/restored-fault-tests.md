# The fault tests of 0.3.0, brought back

**The problem.** The move to leases deleted 81 of the fault tests of e2b7e92, and loosened others. An independent, model-run review of the history found that most had no equally strict successor.

**The choice.** Each test was taken from that commit with its seed, workload, timing and limits. `tests/failures/cells.h` gives it a policy that lists cells, as it had. Three things had to change throughout:

- A policy no longer keeps a host from serving. So a host that a test lists is started then, and one that it drops within reach is stopped in order.
- Checks of the ledger's fields became checks of the hosts' allowances, of their spend or of status. Those of stored handovers and strays went, and the checks of versions beside them stay.
- Hosts choose among all of their region's matchers. A small fleet has one working matcher, so a cell that falls silent may take the whole lease with it, where it had half of the allowance.

| option | why it lost |
| --- | --- |
| Make each cell a region, as `SilentPart.*` does. | It hides the third change. `SilentPart.ACutAfterARestoreIsMadeUpFor` passed, while the original refused 386 requests. |
| Sum the hosts' allowance gauges in `Amnesia.*`, as 0.3.0 did. | A host keeps that figure while its sublease has lapsed, so 8 of 24 seeds failed with nothing overspent. It sums the running subleases. |
| Weaken rules by a switch in the product. | Production could reach it. The tests change a node's messages on their way out. |

**Two wrong guesses.** `Amnesia.*`, `ConfirmingInTurn.*` and `PartialRead.*` had passed throughout, so we took them for strict. But they attacked the first cell, whose matchers had no hosts any more.
No lie could make the last two fail. All three now attack the working cell as well. We also expected the random adversary to catch escrows that never end. It does not on its 24 seeds, and the two scripts do.

An open row is a test that fails on today's system, and is marked as expected to fail. [The reasons](#why-some-stay-open) follow the table.

| test at e2b7e92 | today |
| --- | --- |
| `AnyNumber.ADrainedHostStaysDrainedIfItRestartsWithBothMatchers` | The same. |
| `AnyNumber.ADrainedHostStaysDrainedThroughAPauseOrARestart` | The same. |
| `AnyNumber.HostsFillTheCellAndThoseThatWaitReplaceOneThatGoes` | `AnyNumber.AllHostsServeAndOneThatGoesCostsNoAnswerOrChange`. No host waits for a number now. |
| `AnyNumber.NoTwoHostsEverServeUnderOne` | Obsolete: matchers no longer lease numbers, so none can give one twice. `HostNamesakes.*` covers two hosts that claim one name. |
| `AnyNumber.StatusMissesAHostOnlyUntilItsNumberIsVacant` | `AnyNumber.StatusMissesAKilledHostUntilItIsReplaced`. **Open** for hosts that stay dead: status misses them for ten minutes, where it was ten seconds (`KnownBugOfStatus.Killed*`). |
| `HandOver.ABaselineWhoseFinalAnswerNeverComesLeavesRoomForAFreezeOfTheCaller` | **Open:** `KnownBugOfHandOver.ABaselineWhoseFinalAnswerNeverComesLeavesRoomForAFreezeOfTheCaller`. |
| `Handover.ACellsConfirmationOutlastsThatCellAndEveryCoordinator` | The same. The edit is a slight cut too, since no other change is confirmed. Status must call it in force. |
| `Handover.AHostThatARestoreMovesBackServesNoOlderVersionInTheCellThatMissedIt` | The same. |
| `Handover.AHostThatARestoreMovesBackServesNoOlderVersionThoughAllWhoKnewHaveRestarted` | The same. |
| `Handover.AHostThatARestoreMovesBackToRestartedMatchersServesNoOlderVersion` | The same. |
| `Handover.AHostThatIsListedAgainAtOnceWaitsToo` | The same. |
| `Handover.AHostThatReturnsToACellThatIsCutOffServesNoOlderVersion` | The same. |
| `Handover.AHostThatWasAddedBetweenTwoRestoresWaitsForNoOtherCell` | The same. |
| `Handover.AMovedHostServesWhileHalfOfTheCoordinatorsAreDown` | The same. |
| `Handover.AMovedHostSoonServes` | The same. |
| `Handover.AMovedHostWaitsUntilItsPredecessorsWorkIsPaidFor` | The same. |
| `Handover.HostsComeBackFromACellThatNeverStarted` | The same. |
| `Handover.MatchersThatForgetAMoveOnAPartialReadLetNoRestartedHostServe` | **Open:** `KnownBugOfHandovers.MatchersThatForgetAMoveOnAPartialReadLetNoRestartedHostServe`. |
| `Handover.NorDoesOneThatIsAddedAgainAfterSuchARestore` | **Open:** `KnownBugOfHandovers.NorDoesOneThatIsAddedAgainAfterSuchARestore`. |
| `Handover.NorDoesOneWhoseFirstMoveCameAfterTheBackup` | The same. |
| `Handover.OneCoordinatorThatOutlivesARestoreRecallsAMoveForGood` | The same. |
| `Handover.OnlyAMovedHostNeedsAReadToRestart` | `Handover.NotEvenAMovedHostNeedsAReadToRestart`. The moved host had to wait. It now serves on its vow, and its version is checked. |
| `Handover.TheHostsOfADeadCellServeInAnotherOnceItIsRetired` | `Handover.TheHostsOfADeadCellServeInAnother`. It needs no `retire`. |
| `Handovers.LeaveAHostThatWasMovedBackOneFormerHomeUntilThatIsRetired` | Obsolete: it read the ledger, and ran no fleet. No former homes are stored. `Handover.*` checks the versions that they protected. |
| `Handovers.OfClaimedNumbersEndOnceThoseHaveLapsedThoughHalfOfTheCoordinatorsAreDown` | Obsolete: it timed the stored handovers of leased numbers, and both are gone. `Handover.AMovedHostServesWhileHalf*` has the same fault. |
| `Handovers.WaitForTheCellThatHadTheHostsLastHoweverTheyAreListedSince` | Obsolete: it read the ledger, and ran no fleet. No host waits for a handover. `Handover.*` checks its version and spend. |
| `KnownBug.BaselinesPassTheBudgetAfterARestoreIfNoMatcherOrCoordinatorRecallsWhatACellHad` | `SilentCell.NorDoTheyIfNoMatcherOrCoordinatorRecallsWhatItHad`. |
| `KnownBug.MatchersThatRestartWithoutAReadServeNothingInACellThatIsHalfEmpty` | `Assurances.AreNotNeededFromHostsThatAreExpectedAndNeverStarted`. |
| `KnownBug.MatchersThatRestartWithoutAReadServeNothingUnderADividedBudgetOrAfterTenSeconds` | `Escrows.LetAllMatchersRestartUnderACapWithoutARead`. The second half still fails, as `KnownBug.MatchersThatAreAllDownForOverTenSecondsNeedARead`. |
| `KnownBug.RetiringOneOfTwoRemovedCellsAfterARestoreTakesDepthFromTheRest` | `Reshaping.RetiringOneOfTwoRemovedCellsAfterARestoreTakesNothingFromTheRest`. |
| `KnownBug.TheFirstPolicyFundsACellThatNeverStarts` | `SilentCell.ThatTheFirstPolicyListsAndThatNeverStartsGetsNothing`. |
| `KnownBugOfHandovers.AHostThatTwoHistoriesAddedToTwoCellsCanServeAnOlderVersion` | `Handover.AHostThatTwoHistoriesAddedToTwoCellsServesNoOlderVersion`. |
| `KnownBugOfHandovers.ARemovedCellThatRunsTakesTenSecondsToConfirmThat` | `Handover.ARemovedCellThatRunsSoonConfirmsThat`. |
| `KnownBugOfNumbers.AHostThatRestartsInAFullCellWaitsForItsOwnNumber` | `AnyNumber.AHostThatRestartsInAFullRegionServesAgainAtOnce`. |
| `ManyCuts.BesideADeadCellStillLetAllowanceMoveAmongTheOthers` | The same. |
| `Pledges.HalfOfTheHostsAreTooFew` | `Assurances.HalfOfTheHostsAreTooFew`. It was only renamed. |
| `Pledges.KeepTheAllowanceOfSilentHostsUntilTheyHaveRunOutAndNoLonger` | `Assurances.KeepTheAllowanceOfSilentHostsUntilTheyHaveRunOutAndNoLonger`. The two cells are two regions, so that each has a working matcher. Its lying hosts are in `WeakenedAssurances.*`. |
| `Pledges.MatchersThatKeepRestartingWhileNoCoordinatorRunsServeAgainThoughSomeHostsAreDead` | `Assurances.MatchersThatKeepRestartingWhileNoCoordinatorRunsServeAgainThoughSomeHostsAreDead`. It was only renamed. |
| `Pledges.RoutersThatRestartAfterOneOfTwoRegionsIsLostServeAgain` | `Assurances.RoutersThatRestartAfterOneOfTwoRegionsIsLostServeAgain`. It was only renamed. |
| `RandomReshaping.KeepsTheBudgetAndLeavesNothingBehind` | The same. It had already come back. |
| `Relays.NoRestartedMatcherServesOnARelaysWordAlone` | The same. A cap kept the hosts from bearing witness. They now can, by escrows, so half of them die instead. |
| `Reshaping.ACellThatGrewAfterTheBackupAndIsCutOffLeavesTheOthersWhatTheyHad` | The same. |
| `Reshaping.ACellThatIsListedAndNeverStartedTakesNothing` | The same. |
| `Reshaping.ACellThatNeverStartedTakesNothingWhenTheBudgetIsLiftedAndPutBack` | The same. |
| `Reshaping.ACutIsMadeUpForThoughOtherHostsHaveReplacedTheCellThatMissedIt` | The same. |
| `Reshaping.ALimitInLanesBesideARemovedDeadCellCountsItIfItIsACut` | `Reshaping.ALimitInLanesBesideARemovedSilentCellCountsItIfItIsACut`. The cell is cut off with the working matcher, and its true spend counts, in place of an assumed 2.4 lanes. |
| `Reshaping.ALimitInLanesBesideARemovedDeadCellCountsItOnceTheOperatorStatesIt` | `Reshaping.ALimitInLanesBesideARemovedSilentCellCountsItOnceTheOperatorStatesIt`. Likewise. |
| `Reshaping.ALimitInLanesBesideARemovedDeadCellTakesNoDepthIfItOnlyKeepsTheBudget` | The same. |
| `Reshaping.ALostRegionTakesNoMoreWhenTheBudgetIsLiftedAndPutBack` | **Open:** `KnownBugOfFloors.ALostRegionTakesMoreWhenTheBudgetIsLiftedAndPutBack`. |
| `Reshaping.ARaiseThatIsTakenBackBesideARemovedDeadCellTakesNothingFromTheRest` | **Open:** `KnownBugOfReshaping.ARaiseThatIsTakenBackBesideARemovedDeadCellTakesNothingFromTheRest`. |
| `Reshaping.ARemovedCellConfirmsThatThoughItsMatchersRestartAfterwards` | The same. Status says that the change is in force. |
| `Reshaping.ARestoreBesideARemovedDeadCellTakesNothingFromTheRest` | The same. It runs with the cell dead and with it cut off. The upper bound counts its true spend. |
| `Reshaping.HostsThatLeaveACellThatIsCutOffAreNotPaidForTwice` | The same. |
| `Reshaping.HostsThatWereGivenToACellThatNeverStartedStrandNothingOnceTheyAreBack` | The same. |
| `Reshaping.MatchersThatAreListedInEitherOrderLend` | The same. |
| `Reshaping.RemovingADeadCellTakesNothingFromTheOther` | **Open:** `KnownBugOfReshaping.RemovingADeadCellTakesNothingFromTheOther`. |
| `Reshaping.RemovingAHostWhileTheStandbyIsDownTakesNothingFromTheRest` | The same. |
| `Reshaping.RemovingDeadCellsOneByOneTakesNothingFromTheRest` | The same. |
| `Reshaping.WithNoBudgetDividedTheHostsOfADeadCellServeInAnother` | The same. It runs a fleet, where it read the ledger. |
| `Restart.AMatcherServesWithoutItsPartnerOrTheStoreOnTheWordOfHalfOfTheCoordinators` | **Open:** `KnownBugOfRestarts.WithoutTheStoreAMatcherGetsNoLeaseFromHalfOfTheCoordinators`. |
| `Restart.AMatcherThatIsSilentMayHaveFedTheHost` | The same. The coordinators die with the pause, since a host may now go by a read. |
| `SilentCell.ACutAfterARestoreHoldsThoughTheOnlyCoordinatorThatOutlivedItHadMissedTheCellsGrowth` | The same. |
| `SilentCell.ACutAfterARestoreIsMadeUpFor` | The same. |
| `SilentCell.ACutAfterARestoreOfAnUndividedBackupHoldsThoughTheCoordinatorsHaveRestarted` | The same. |
| `SilentCell.ACutAfterARestoreOfAnUndividedBackupIsMadeUpFor` | The same. |
| `SilentCell.ACutIsMadeUpForThoughBaselinesGatherOnOneClass` | The same. |
| `SilentCell.ACutWithholdsOnlyForTheHostsThatMissedIt` | The same. |
| `SilentCell.ADeadHostAndARegionsCoordinatorsDoNotStopTheRestAfterARestore` | The same. |
| `SilentCell.ALoneMatcherWithMostHostsAbsentServesBaselinesAfterARestore` | The same. |
| `SilentCell.ARaiseAndACutAfterARestoreLeaveWhatWasReturned` | The same. A dead cell without a working matcher can spend nothing now, so the upper bound is the cap itself, and the test runs with the cell cut off too. |
| `SilentCell.ARegionThatIsRemovedAfterARestoreIsStillMadeUpFor` | **Open:** `KnownBugOfSilentCells.ARegionThatIsRemovedAfterARestoreIsStillMadeUpFor`. |
| `SilentCell.ARestoreThatUndoesARaiseIsMadeUpFor` | The same. |
| `SilentCell.AllThatARestoreHoldsBackForItIsCalledStranded` | The same. |
| `SilentCell.AllowanceStillMovesAfterACutARaiseAndACut` | The same. A dead cell without a working matcher can spend nothing now, so the upper bound is the cap itself, and the test runs with the cell cut off too. |
| `SilentCell.AllowanceStillMovesAmongTheOthersAfterACutThatItMissed` | The same. |
| `SilentCell.HostsWithholdNothingOnceNoHoldIsLeft` | Obsolete: it read the ledger, and ran no fleet. Grants carry what is withheld. `UnconfirmedCut.ComesIntoForceAndCostsNoMore*` and `MissedCut.IsMadeUpFor*` show that it ends. |
| `SilentCell.IsStillMadeUpForAfterASecondRestore` | The same. |
| `SilentCell.ItsHostsCountOnceIfTheyMoveAsTheHostBudgetChanges` | Obsolete: it read the ledger, and ran no fleet. No edit moves a host. `SilentPart.AFirstCutIsMadeUpForByJust*` and `SilentPart.ThoseCountByTheHostBudget*` count hosts that move. |
| `SilentCell.ItsStandbyMayBeFeedingHostsThatTheBackupLacks` | **Open:** `KnownBugOfSilentCells.ItsStandbyMayBeFeedingHostsThatTheBackupLacks`. |
| `SilentCell.LeavesBaselinesToCellsThatHaveForgottenWhatTheyHad` | **Open:** `KnownBugOfSilentCells.LeavesBaselinesToCellsThatHaveForgottenWhatTheyHad`. |
| `SilentCell.LeavesEachCellThatStartsAfterARestoreAPartOfItsOwn` | **Open:** `KnownBugOfSilentCells.LeavesEachCellThatStartsAfterARestoreAPartOfItsOwn`. A dead cell without a working matcher can spend nothing now, so the upper bound is the cap itself. |
| `SilentCell.LeavesTheOthersTheirDepthAndAnyRaiseAfterARestoreThoughTheyRestart` | The same. It keeps the lower bounds. The dead cell holds only its floor now, so the others may get more. |
| `SilentCell.NotEvenBaselinesPassTheBudgetAfterARestore` | The same. |
| `SilentCell.NotEvenBaselinesPassTheBudgetAfterARestoreThoughTheOthersHaveForgottenWhatTheyHad` | **Open:** `KnownBugOfSilentCells.NotEvenBaselinesPassTheBudgetAfterARestoreThoughTheOthersHaveForgottenWhatTheyHad`. |
| `SilentCell.ThatCouldSpendTheWholeBudgetLeavesTheOthersTheirBaselinesAfterARestore` | It passes again, since a floor outlives its matcher. |
| `SilentCell.ThatGrewAfterABackupWithNoBudgetDividedIsMadeUpFor` | The same. |
| `SilentCell.ThatLendsKeepsItsPartIfTheHostBudgetFallsToItsAllowance` | Obsolete: it read the ledger, and ran no fleet. Cells lend nothing. `SilentPart.ThoseCountByTheHostBudget*` lowers the host budget beside silent hosts. |
| `SilentCell.ThatNeverStartedGetsNothingFromARestore` | The same. |
| `SilentCell.ThatReturnsAddsItsPartToThatOfCellsWhichHaveSinceForgotten` | The same. A dead cell without a working matcher can spend nothing now, so the upper bound is the cap itself. |
| `SilentCell.ThatStartedAfterTheBackupIsMadeUpFor` | The same. The backup's census lacks the cell, where its plan did. |
| `SilentCell.ThatWasRemovedLeavesTheOthersWhatTheyHadAfterARestore` | **Open:** `KnownBugOfSilentCells.ThatWasRemovedLeavesTheOthersWhatTheyHadAfterARestore`. It sums the hosts' allowances, and keeps the lower bound. |
| `WeakenedRule.IsCaughtOnTheSameSeeds` | The same. Three of the four lies, in today's messages. Under a cap no matcher goes by a host's word, so the fourth is in `WeakenedAssurances.*`. |
| `WithoutControlPlane.ARestartedHostWaitsForAMatcherThatIsSilent` | The same. |
| `Amnesia.*`, which lost its check against the stored version | It has that again, every 10 ms, and 12 more seeds. |
| `ConfirmingInTurn.*` and `PartialRead.*`, which lost their lies | Each shows again that it catches a broken rule. The first does so with no heirs named, since wills hide its lies. |
| `MissedCut.IsMadeUpFor*`, which became an expected failure, and later excused refusals | The same as it was. It excuses nothing. |
| `Restart.HostsThatHaveJustWorkedFirstPayForIt`, which lost its first check | The same as it was. |
| `DividedBudget.LoansEnd*`, which lost its check that loans end | Obsolete: it required the fleet to spend less after a matcher died. The hosts now bring that share to the survivor. `Trial::Finish` holds the subleases to the cap at every instant. |
| `PolicyEdits.*` and `Allowances.*` | Obsolete: unit tests of the ledger's arithmetic. `RandomReshaping.*` makes random edits in a running fleet, and `tests/budget` checks the sums of leases and the census. |
| `CallersCosts.*`, now `Statements.*`, whose cold starts and insisting went | Obsolete: they required a gateway to believe a source's first statement, in a unit that it cannot know. Statements are now relative. `Statements.AreProbedAtThePolicysFigure*` has the cold start, and `tests/host/probes_test.cc` holds such probes to the budget. `KnownBugOfProbes.*` has sound callers that insisting served, and that are refused today. |
| The test of 0.1.0's backup, which gained a `retire` | **Open.** Without it, a region that the backup expects and nobody hears counts for the whole cap. It is the bug of `*HostsThatLeftASilentMatcher*`. |
| `Leasing.ALostRegionsLease*`, `LostRegion.LeavesAll*` and two of `Leases.*` | These are younger than e2b7e92, where a lost region kept all of its part. Their floors grew on purpose, for `Leasing.AFloorHasRoomFor*`. |
| ctest's timeout, and three sweeps under sanitizers | Not restored. They run in full without sanitizers, and no limit in them changed. |

## Why some stay open

None of these overspends. All but the first cost answers or depth.

- **A host that changes its contacts twice.** It restarts with other `--matchers`, takes a change, and restarts with the first ones within 5 s, while those are cut off. They still hold its vow, and it serves the older version.
  0.3.0 knew of the move from the policy. Without that or a disk, the first matchers see just what they would if the host had been down meanwhile. It has [since been fixed](bugs/a-host-that-changed-its-matchers-went-back.md), and both tests have their old names again.
- **A raise that a silent matcher may have heard.** A raise binds on the version alone, and a version can cross a link on which no report returns. So a budget that is lifted and put back counts silent hosts in full.
  0.3.0 raised nobody without a planner. To mend this, a matcher would have to refuse a raise that was made while it was silent. That was not built.
- **A silent matcher's lease and floor.** A restore brings a new planner, which counts that lease for another 6 s. The floor then stays set aside, though the matcher may have no use for it.
- **A matcher that restarts beside a silent heir.** That heir cannot revoke its wills, so the matcher leaves unspent what the heir could be lending. No fix was tried.
  `*ItsStandbyMayBeFeeding*` leaves 53 requests unanswered, and `*LeavesEachCellThatStarts*` 308. Both passed before floors had heirs.
  So did the single restore of `*ThoughTheOthersHaveForgotten*`, which now spends 1.72 of 3 lanes. Its double restore now passes.

Nine tests had become expected failures. `MissedCut.IsMadeUpFor*` passes again. `Reshaping.ALostRegionTakesNoMore*`, `SilentPart.TakesNoMore*` and `SilentAtARestore.ThatIsDead*` wait for the second item. `SilentCell.ThatCouldSpend*` passes again too.
`HandOver.ABaselineWhose*` keeps its limit on time, and fails only its count of the requests that it could time. The tests of a flood that never runs and of short callers that surge were expected failures at e2b7e92 too. No fix of these three was tried.
