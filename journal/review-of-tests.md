# Are the fault tests as strict as they were?

An independent, model-run review compared each test and checker rule below with its strictest earlier form, back to 0.1.0 (ca59129).
All runs were simulated. A verdict that names no run comes from reading.

## Tests that hold only on their seed

At 199f255, all 366 tests of `failures_test` ran with 100, 200, ... 600 added to every scenario's seed. 27 failed at least once. The checker
found nothing late, lost or reverted. The numbers in brackets are the shifts that failed. No cause was traced, but where a row says so. "Of 20" is of the shifts 100 to 2,000, at f9c9057.

| a promise is broken | of 6 | by how much |
| --- | --- | --- |
| `Overrun.OfEveryBusyLane*` | 2 (200, 500) | a host spends 1.063 and 1.051 at a budget of 0.3. The slowdown is 33-fold, beyond the tenfold that hosts leave room for |
| `Shedding.AtTheHardLimit*` | 5 (not 100) | up to 8% of the third quartile of value is refused (limit 3%), and 3.3% of the top one (1%). 0.2.0 gives 8% and 2.9% |
| `DeepCut.OneThatLeavesLittle*` | 3 (200, 400, 600) | 1 or 2 of 29,000 refused without cause. **Traced, and open** (5 of 20): after the surge, baselines take about 0.96 of the budget at a deadline of 90 ms, and chance overfills single tenths of a second. The worst run also had [miscounted demand](bugs/requests-were-counted-twice-at-a-change-of-matchers.md), which is mended |
| `DividedBudget.LoansEnd*` | 1 (500) | 8 refused as `OVER_HARD_LIMIT`, 0.5 s after a matcher returns. 0 of 20 now, so it was not traced |
| `Restart.ABudgetMoves*` | 1 (300) | 8 refused without cause, from 0.4 s after a region's cut. 0 of 20 now, so it was not traced |
| `RandomFaults.*/15` | 2 (400, 600) | one fault refuses 2 and 6, where 1 may be |
| `ShortDeadline.RoomFarAwayIsUsed` | 2 (200, 600) | 1 refused |
| `SilentLink.CostsNoAnswer*` | 1 (100) | 1 refused without cause |
| `SlowLinks.CostNoAnswer*` | 1 (300) | 6 unanswered that had time for another way |
| `WideFault.*`, `Sluggish.RequestsRunOnce*`, `Poison.NoRequestIsTakenForIt*` | 1 each (600, 300, 100) | 1 unanswered in a run |

| too large a miss for noise, but no promise is shown broken | of 6 | by how much |
| --- | --- | --- |
| `AbleHosts.ADrainedRegionOrCell*` | 2 (200, 500) | 7 s after its drain ends, the region uses 0.2 lanes (limit 0.8). [Mended](bugs/an-undrained-region-stayed-empty.md): 0 of 20 |
| `StandbyMatcher.TakesOver*` | 1 (300) | 1 of 96 runs has a worst 3 s of 0.79 (0.89) |
| `DividedBudget.HostsThatComeAndGo*` | 1 (400) | four versions are written, where none should be (8 of 20). **Traced** to [miscounted demand](bugs/requests-were-counted-twice-at-a-change-of-matchers.md), and mended |
| `Addresses.TheFirstOfEveryList*` | 1 (300) | a restarted host that says it serves answers nothing in 2 s (2 of 20). **The test was wrong:** the plan had rested that host after the cut. It must now answer before the cut, and afterwards unless it rests |
| `SecondFault.ThatCloses*` | 6 | the excused refusals begin up to 18 ms before their window |
| `SustainedOverload.EndsRequests*` | 3 (100, 200, 300) | 1 to 5 end after 168 ms, though none is late |
| `KnownBug.DrainingTheClass*` | 2 (100, 500) | 164 and 87 refused (80) |

| a statistical bound | of 6 | by how much |
| --- | --- | --- |
| `KnownBug.AValuableRequestThatJustMisses*` | 6 | the bug does not show: it needs one request of seed 13 |
| `AbleHosts.DrainedHostsAmongAbsent*` | 4 | 2.79 lanes at worst (2.85) |
| `Overload.BusyAccelerators*` | 3 | 0.968 of the budget at worst (0.99) |
| `HandOver.ABaselineWhose*` | 2 | 8 and 10 requests are held (over 10) |
| `Overload.NothingDrifts*`, `Idleness.ThePriceRises*`, `Crew.StatusShowsWhoRests*`, `AnyLanes.ASurfaceThatIsWrongly*/1` | 1 each | 0.051 (0.05), 0.467 (0.482), 40 ms (45), 5 refused (4) |

At b57db19 the tests of the first table that still failed ran with the shifts 100 to 800. `DeepCut.OneThatLeavesLittle*` refused 40 and 75. Over 20 shifts it refused
in 3 runs, 98 at most, and 0.2.0 did in 5, 102 at most. `ShortDeadline.RoomFarAway*`, `SilentLink.*`, `SlowLinks.*`, `WideFault.*` and `RandomFaults.*/15` lost 1 or 2
requests in 3, 2, 1, 1 and 1 of the 8. `KnownBugOfChance.*` is expected to fail, and shows both kinds.

Twelve tests run on free processors, as all did in 0.1.0 (`tests/failures/machines.cc`). With `TARIFF_NO_FREE_PROCESSORS=1`, ten of them fail.
The worst is `ShortDeadline.RoomFarAwayIsUsed`, with 1,421 of 6,980 unanswered.

## Tests

| test | verdict |
| --- | --- |
| `DividedBudget.ACutStopsDepth*` | **Tightened.** No request from before the cut may be refused, and the death of every coordinator is back, with no excuse. It holds on 11 of 11 seeds. Refusing nothing until 6 s needed 2 s of spending over the cut budget |
| `SecondCopy.*` | **Was looser.** 0.1.0's form is now [expected to fail](bugs/a-second-copys-deeper-answer-is-dropped.md) |
| `StalledGateway.*` | As strict, and renamed. The count only shows that copies were sent. If copies do not share their run, the other check fails (tried) |
| `Amnesia.*` | As strict as lending allows: a host may now hold more than its version says, so only the sum has a ceiling. At 150 requests a second it also passes, and catches all four weakened rules (tried) |
| `Restart.HostsThatHaveJustWorked*` | Stricter. The window is half as wide, and the spend that the wait protects is checked |
| `SecondFault.ThatCloses*` | Stricter. Its first form ignored every request from before the fault, and ran no checker |
| `Squeeze.AMildOne*` | Stricter. The limit is the same on fewer cores, and 0.8 cores has a limit of 0.001 |
| `Guard.SetsAsideACopy*` | As strict. The damaged copy is now kept until its successor is current, so the count must be awaited |
| `LendingResumes*`, `SilentHostsAreReported*` | Stricter. Their successors need the same spend within 0.25 s, with no store |
| `CutTimes`, `Witnessing` | Their mechanisms are gone. `Cut.*`, `PartialRead.*` and `WeakenedRule.*` test what replaced them |
| `FillsAWipedStore*`, the handshake and gzip tests | As strict, for behaviour that changed on purpose. The limits on handshakes and on inflated size are still checked |
| the placement and stood-still tests | Replaced with their mechanisms, by `Siblings.DealPlaces*` and `LaneStopwatch.*` |
| `StateFrames.*TooLarge*` | **Restored** to the exact byte |
| the loop's rule for timers after a stall (9c21ce3) | Right. **Added** `LoopTest.ATimerThatFallsDue*`, which fails without it |
| `StandbyMatcher.TakesOver*` | Weaker than 0.2.0's for seed 13 after 6 s, and that part is an expected failure. The other seeds and the mean are as they were |
| `Standings.ACallerThatFloods*` | As strict about the order, for ranks that are now even. **Tightened** from under 40 to none of the honest caller's |
| `HostRule.ARequest*` | As strict: the exact messages are checked. The times follow the last try's longer wait, which such a request pays |
| `ClientTest.RefusesWhenNoGatewayAnswers` | Stricter. Any error used to pass |
| `StatusTest.DoesNotBlameDemand*`, `test_released_data.py` | Stricter: one checks both sides, the other that a real edit applies |
| the demo's `?/4` | As strict. An unheard region is shown as unknown, and must still return to `4/4` |
| `CMakeLists.txt`, `amnesia_test.cc`, `shedding_test.cc` in `tests/failures`, since 0.2.0 | No expectation, workload or seed changed |

## The checker's rules

338 of the fault tests (all but `Amnesia` and `WeakenedRule`) ran with the first four excuses below removed. Only the first was needed.

| rule | verdict |
| --- | --- |
| optional work while refusing was not judged under pressure | **It hid [a bug](bugs/depth-is-bought-while-a-shortage-refuses.md).** It is now a target, with an expected failure |
| the ten-second mean is waived if optional work is under 1% | Looser, and kept: otherwise it would demand refusals under the hard limit |
| 50 ms of optional work may be left over | Looser, and kept: an item that is on a lane cannot be stopped |
| a baseline's ceiling allows for its calls | As strict. It adds nothing without `call_us`, which 0.1.0 lacked |
| goodput's target (9c21ce3) | **Was looser, and is mended.** Seconds under pressure lifted 0.93 to 0.985. Each kind of second now meets it alone |
| refusals under pressure | An excuse only for faults that 0.1.0 lacked, and bounded. It is wide: a squeezed core owes only 1,000 answers a second |
| overload goes by the tighter budget | It follows from cuts that bind at once. It starts only when an answer shows the cut, and goodput is still owed |
| the grace after a deep cut is in the host's ledger | Blind for `host_allowance_peak`, and still open. The peaks of regions and the fleet do not read it |
| the client's stalls | As in 0.1.0 |
| `excuse_outages`, packet loss, brief overload | Stricter. In 0.1.0 the first applied to every scenario, and the others had no limit |
| `hard_limit_falsely_named` | New since 0.1.0. It misses false names near a fault's edges, or above 0.7 of the budget |

The checker still trusts ledgers' estimates, samples across machines, and has the false alarms that its README lists. The lab's easing of real
runs was not measured again.

## Skips

The last whole run of CI's stages `test`, `test-faults` and `test-install` skipped nothing (Linux 7.3, as root, `/tmp` on a disk).
Under `.ci/run` a missing program fails its test, and `grpc-proto` is installed, so those two skips cannot happen. The others depend on the
machine, and would not fail CI: Linux before 6.15 (real packet loss), not root (a cut between machines), no user namespaces, no IPv6, and a
`/tmp` in memory (four ledger tests). On fewer than 8 cores CI leaves out the real faults, the install test, the fuzzers and the sanitizers.
The thread sanitizer never runs `failures_test` or `control_test`.

## Later edits

A second independent, model-run review read every change to an existing test from f9c9057 to b6c1af7, and the earlier ones to the store's harness.
It found six weaker, and each was restored: the deleted workload of rankers that go on failing, two `Fears.*` that had moved to a higher allowance,
`Addresses.TheFirstOfEveryList*`, the bound on every call of a burst, reports in order across a restart, and the moment at which `SilentCell.NotEvenBaselines*` kills its matchers.
`Fears.ACallThatOutlasts*` stays at the higher allowance, since the lower one now shows `KnownBugOfFears.*`. `Addresses.TheFirstOfEveryList*` still fails
on seeds where the plan rests its host.

A third review read every such change from b6c1af7 to d1336ff, and found eight weaker. Two had gone with fixes that were undone. Five were restored as it asked:
`CallersCosts.AHostWhoseRankerFails*`, `ShortCallers.FailOverInTime*`, `KnownBug.RequestsAreSentToARegion*`, `KnownBugOfGuards.*`, and a unit test of `QueueDeadline`.
`SteadyReports.MayAllBeLateAndTheLarger*` fails its first form on two seeds of three, as 2883786 did, since no model exists at second 25. It now excuses only that, until second 35.
Three expected failures show their bugs, but other refusals could keep them failing after a fix: `*RoutersThatAllStop*`, `*HostsThatBarelyCarry*` and `*RequestsAreSentToARegion*`.

## Two limits that held only on their seed

Fixes that moved the timing of the coordinators' messages failed two tests. We compared the code before and after them over many seeds, in the simulator.

| figure, and its limit on seed 1 | seeds | mean before; after | seeds within the limit before; after | seed 1 before; after |
| --- | --- | --- | --- | --- |
| a sparse fleet's share after a deep cut, 0.95 | 1 to 24 | 0.9418; 0.9401 | 11; 8 | 0.9566; 0.9410 |
| | 25 to 120 | 0.9423; 0.9421 | 43; 43 | |
| a returned region's lift against an undisturbed run's, 0.99 | 1 to 8 | 0.9695; 0.9838 | 4; 4 | 0.9909; 0.9894 |
| | 1 to 12 | 0.9635; 0.9780 | 5; 6 | |

So the code before broke each limit on most seeds, and the code after is no worse. Both tests now judge the first row of their figure. The share may be 0.005 under the earlier mean, where seed 1 had 0.0066 to spare.
The lift must match the earlier mean and count. That sweep does not run under the sanitizers, and the other expectations of its test stay on seed 1.

We first tried to raise the share, by moving a matcher's price to the middle of its likely range after an eightfold cut. The mean of 24 seeds went from 0.9401 to 0.9405, so that was not kept.
