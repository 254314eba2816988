# A check of old folders and rankings

A model-run tester who wrote none of the code tried [the rule for old folders](old-folders.md) and [the last wrong rankings](last-wrong-rankings.md) on real processes, on one busy machine.
A host's reboot was a restart without its machine's memory. A snapshot was a copy of a folder that kept the very file `sole-voter`.

## What still goes back

| case | result |
| --- | --- |
| Two of three coordinators return with their flags and folders of before a move to another store, and the third is away. The former store has run on. | **A bug, now listed.** They took a change without the one before, and a rebooted host served version 7 after 1,048,582. The third's return forced the choice. With the former store restarted first, they waited. |
| Two servers and the hosts all return to when the fleet had two servers, and the third is away. | The first hears the second, and goes on. A host served version 7 after 9, and the choice followed. It is the limit of a sole voter, which the manual had stated only for snapshots older than the second server. |
| The missing holder's name is started with an empty folder, beside an old store and an old folder. | The change is gone without a word, since no disk has it. `tariff policy restore` goes on too, but forces the choice if the holder returns, so the manual now advises that. |

A former store stays marked complete, though later versions pass it by. The coordinators that have moved no longer know its address, so none can clear the mark.
The last to leave could, but only if it hears the others first, so that would narrow the gap and not close it. It is untried.

## What held

Each round acknowledged a change with one coordinator away, and then took one holder away. The other holder, the absentee and the store came back old, empty or unchanged, in random order.

| fleet | rounds | changes lost, versions fallen |
| --- | --- | --- |
| separate roles, with one member of the store or three | 50 | 0 |
| the same, with the absentee paused and not restarted | 20 | 0 |
| the same, with the store emptied and started with `--new` | 8 | 0 |
| three servers, with folders as old as the fleet of one | 20 | 0 |

Release 0.5.0 failed the first kind in its second round. With separate roles, status named the missing coordinator in every round. Every fleet recovered by itself once that returned.

| ordinary event | result |
| --- | --- |
| Servers restart in turn, all lose power, or each one's member of the store is paused. | Changes go on within 6 s, with a cap or without. |
| One server is lost, and then each other restarts at once. | Changes go on within 4 s. |
| One is lost, and another is down for 12 s. | Requests are served. Changes wait for `tariff store recover --accept-loss`, as [they did before](store-pairs.md#what-it-costs). |
| An upgrade from 0.5.0, and then a lost site and restarts at the other two. | Changes go on after each step. |
| That upgrade with one coordinator down, against the changelog's step. | Changes stop, and routers that restart serve nothing, until it is back. Status names it. |
| An operator overrules a sole voter's wait. | Each restart waits again, until the dead server is revoked or three vote. The manual now says so. |

Two messages were mended. A coordinator that started without its store said only that it knew no version. And status said that hosts with a lost change serve nothing, while they served.

## Rankings

With PyTorch 2.10, and none wrong:

- 200 lists of `float64` scores, most of which tie as floats, in pieces of 256.
- A ranker of unary calls that restarted as listwise got no call until its host restarted.
- PyTorch's own external data was refused unsealed. A mix was served neither at a start nor by a running host. The package lacked `tools/seal-onnx`, and now has it.
- Three listwise models that take the items first and one that sorts were refused. Six sound ones were accepted.

## Tests

None of these was loosened without need.

| test | verdict |
| --- | --- |
| `ForkedStore*`, `TwinVersion.*`, `HostsAheadOfTheStore.*`, `BlindRestore.*` | As strict. `RewindWithMemory` is their former `Rewind`, line for line. |
| `Learning.AModelSurvivesARestart*` | **Weaker, of need.** An operator now recovers the store, since to go on unasked is the loss that was closed. |
| `test_in_a_move_only*` | The same checks. Progress with one coordinator left behind went on purpose. |
| `KnownBugOfOneCall.OverlappingFaults*` | As strict: it keeps its seed and limit, and checks each further seed alike. |
| The other `one_call` tests, `StagedUsersStayInAHoldout*` | Stricter: an excuse went, and two expected failures pass. |
| Five tests of external data | As strict against a mix, at any age of the files. |
| Three of `RemoteLanesTest`, `test_whatif.py`'s hosts, `progress_test.cc` | As strict or stricter. The forecast is still exact, with its new tenth. |

Six older successors had had no review.

| successor | verdict |
| --- | --- |
| `ADrainThatTheFifthRelease*`, `APowerCapThatTheFifthRelease*` | As strict, but for where the value is stored, which was their lost subject. |
| `TwoStores.InAMoveNoBackup*` | **Was weaker.** It passed if no backup of the new store was ever confirmed. It now demands one of each store. |
| `Backup.ManyAtOnceAreConfirmed*` | As strict: six backups must succeed beside a stray's wrong answer. |
| `AFirstRequestWaitsForNoTrials` | Stricter: exactly one run. |
| `AHostIsGoneOnlyIf*`, `ADrainOutlastsALongAbsence` | As strict against a drain that ends wrongly. |

The two `UnderDelay` tests still get no strict successor. Ported again, 0.04 of depth is missing after 1.5 s, and nothing is shed where over 0.3 is wanted. That was 0.11 while a hopeless wait still bound the window at once.
