# Are the replaced tests as strict?

This is a review of commit a51e49ce. The weaker fault tests were then [put back as they had been](withheld-majorities.md), and so were some limits of the [admission tests](admission.md#its-tests).

A second, model-run review read each change and ran nothing. The rates are those of the changes' own entries.

**Ten of the twelve tests that now run more seeds are weaker, one of them only in part.** Most allowed no miss on their seeds, and now allow many. More seeds do not make that as strict.
Their entries show that 0.5.0 misses about as often on other seeds, so the old claims were false. But the misses are faults of the product, which passing tests now allow.
None of the twelve dropped a check of overspend, loss, lateness or versions.

| commit | test | verdict |
| --- | --- | --- |
| 0763d02f | `AMatcherThatDiesOrStops*` | **Weaker.** No run of 12 could refuse or underspend. Of 60, 3 may now refuse up to 3 requests, and 2 may underspend by any amount. |
| | `HostsThatGoBack*` | **Weaker.** 15 runs of 40 may fall under 0.85 of the cap, and only the mean bounds how far. Three refusals are allowed before the fault. |
| | `HostsDoNotLeave*` | **Much weaker.** No refusal became 8 and 15 runs of 36, each of which may refuse almost half of its requests. It gained the check of leases. |
| d6ac696a | `SilentLink.*` | **Weaker.** A host or matcher may stay idle after 9 of 192 cuts, if the hosts are split. Long cuts are excused too, though nearly all misses followed those of 100 ms. No answer may be lost, now on 8 seeds. |
| | `PassAQueueOfOthers*` | As strict: the same 1%, pooled over 54 seeds. The first nine no longer have to meet it alone. |
| aca24f03 | `SeldomRefusesAsItFills` | **Weaker,** fivefold: 2 in 50 seeds became 32 in 150. None may now be late. |
| | `*RegainTheirLiftOverSeeds` | **Weaker** in its count, 4 of 8 to 5 of 16. Stricter in its mean, 0.9695 to 0.985. |
| 290af135 | `*ThatClosesTheNearestRegion*` | **Weaker.** No refusal outside 80 ms before the fault became 71, on 41 seeds of 48, within a deadline on either side. |
| | `*NotEvenBaselinesPass*` | **Weaker.** 10 runs of 24 may underspend by any amount. The regression that it found would pass that more often than not, so only `TheOthersWaitNoLonger*` guards it. |
| | `*LeavesEachCellThatStarts*` | **Weaker.** Of 40 runs, 16 may be underfunded and 13 refuse, by any amount. |
| | `ALaterCut*/BothForget` | **Much weaker.** No refusal became 910, on 17 seeds of 24. It is a known bug under a plain name. Its other cases are as they were. |
| | `*ABaselineWhoseFinalAnswer*` | Stricter: the same 171 ms on 64 seeds, and a bound on the known bug. |
| d8031119 | `GatewaysThatSeeTheSameDelay*` | **Weaker.** They have 16 s to agree, not 3, and on depth, not refusals. |
| | `AShortageShedsWhatDoesNotFit*` | **Weaker.** An answer counts if it waited under 180 ms, not 150. |
| | `StallsCostNothing` | **Weaker.** The test now says that the stall was no wait for a core, which the old code had to work out. |
| | `Shedding.*` | **Weaker** in one case: no caller with two surfaces is told a single share above 0. Shares by kind are new, and 0.5 and 0.95 became 0.475 and 0.98 by design. |
| | `DepthCreepsBack*` | Gone with the wary state. `AfterACollapseALittleDelay*` is nearest, and gives depth 4 s to return, not 1.5. |
| | `RefusalsHoldBetweenThePeaks*` | Gone with refusals by pressure, **with no successor**. `GoodputAndValueHold*` has no delay that swings. |
| | the other `UnderDelay.*`, `LongerRoute.CostsNo*` | As strict, and stricter for the last, which was a known bug. |
| 4bb8214a | `FullQueue.*` | It only adds a test. |
| fb9cc55f | `ACellThatReturns*` | **Weaker** for the first host, which may now have nothing. Stricter for the sum of seven. The checker runs, and no request may go unanswered, as before. |
| | `Rolls.NoneIsBelieved*`, `claims.h` | As strict for the cap. But hosts get a claim that no real one gets, so their wait is not tested here. In `Cells`, one that remembers a version but no claim now gets it too. |
| 08414a71 | `TwinVersion.*` | As strict. The set-up waits 3 s more, and still demands the very number. |
| de804b8d | the demo's hints | As strict: it allows the new words, and still demands `?/4`. |
| be4b1bba | three tests with `zero_padding` | As strict: the same scores. `test_padding_needs*` demands the refusal without the key. |
| 3f43cf25, 93f895dd | `Shares.HoldWhere*`, `Reasons.HostsThatBegin*` | Stricter: expected failures now pass, with the same scenarios and limits. |
| 66021f1a | `test_a_host_that_had_claimed*` | **A promise went.** A drain stored under a number of 0.3.0 no longer holds its host, unless the operator follows the changelog. `*under_its_process_id*` covers only the names of 0.5.0. |
| | `test_new_nodes_beside_an_old_cell*`, `test_no_product_is_added*`, `AnOldCellsAllowance*` | Their subject, a running cell of 0.3.0, is gone. They guarded against overspend and wrong answers. That now rests on its refusal, which has only unit tests. |
| | `TheDrainOfANumberOrALabel*`, `AnEndedStageStoresNoFigure*` | Their subjects are gone: drains that end by themselves, and readers of 0.4.0. `AHostIsGoneOnlyIf*` covers a number. |

The other tests that went since 0.5.0 are in [old releases](retiring-old-releases.md), [majorities](majorities.md), [declaring a model](declaring-a-model.md) and [backups](confirmed-backups.md).

## Can a new planner grant too early?

We found no way in 95be04c7. Its wait starts at the latest release, and only once the released version is at least its epoch. A coordinator's versions only rise, so that is never before a majority had saved the claim.
The clock is read after the message that tells of the save, so a pause cannot date it earlier. A predecessor's last good read began before then.
The change does remove up to a tick of slack, and its own test bounds the wait only from above.

## The review before majorities landed

Another reader checked the tests that had changed since. These were found as strict: the three `KnownBugOfOneCall.*`, `Rolls.*`, the held baselines on 64 seeds, the raise after a restore,
and seven of the eight successors of the tests that went with half of the coordinators, given an odd number of them.

| test | finding | outcome |
| --- | --- | --- |
| `RefusedOnOtherSeeds` | It no longer forbade late answers. | Restored. |
| `KnownBugOfChance.BaselinesThatAlmostFill*` | The same. It had also dropped its 30 seeds at 0.074, and counted refusals from before the span that it checks. | All three are mended. |
| `ACellThatReturns*` | Any number of hosts could have no allowance. The review asked for at most one. | A second reader found it as strict. That request fails in all 8 phases, with two parked. A build without majorities also ran a crew of five of the seven, in the one phase that we compared. The test now allows two. |
| `SecondFault.ThatCloses*` | It newly excuses requests of 3,900 to 3,920 ms that first ran in central. That was found reasoned and narrow. | A corrected test. The old window fails on seed 1, by a request of 3,913 ms that ran in central, 95 ms away. |
| `FullOnesAcknowledgeNoChange*` | It passed, and is now inverted, with a new `KnownBugOfFullFolders`. | The inversion stays, since releasing an unsaved change lost it. Restarted nodes now [serve what was saved](majorities.md#full-folders), and the known bug became `FullFolders.*`. |
| `test_a_new_authority_needs_no_new_version` | A sleep of 4 s hides a new limit on restarts. | The sleep is gone, and the test waits for the claims themselves. **The limit stays,** as [a listed regression](host-claims.md#what-is-still-wrong). |
| `Handover.NorOneThatStartsInANewPodEachTime` | Its span went from 3 to 5.5 s. | A host without a claim now waits 5 s, on purpose. |
| All that use `Cells` | Hosts share a claim that no real one gets. | Three of the scenarios that add hosts now also run without that, under the same limits. The others still share. |
| `ForgottenRestore`, `ForkedStore` | They now clear the hosts' memory. | Both now also run with it kept. Those hosts then wait for the operator's choice. After a second restore none is needed, since the hosts show the first in time for it to be given up. |

A version that fell after one name ran on two machines at once [is mended](host-claims.md#a-name-on-two-machines-at-once). So is a restore under new names while routers run. A second reader checked these mends and the one for full folders, by reading alone, and found their tests as strict. That found two ways for a version to fall:
full folders beside a coordinator of 0.5.0, which is now listed, and old coordinators that still run after a restore under new names, which the manual now forbids.
The same reader saw that nothing bounds the total of a plan's shards, and that no test has groups in a fleet of two releases.
A check on real processes reported that a host had served version 0. That was the check's own word for a pin that never came into force: the folder took no writes, and the command exited with 5.
