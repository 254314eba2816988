# The checks after 0.6.0

Seven independent, model-run checks ran on real processes, on a machine that others kept busy. Three tried release 0.6.0, and four tried to break the fixes that followed it. Each find that is fixed has a file in [bugs](bugs), and the rest are [known issues](../README.md#known-issues).

| what was checked | finds | still open, wholly or in part |
| --- | --- | --- |
| 0.6.0: the core, with a record of 937,283 requests under 271 faults | 6 | Long calls under a cap, and near a host's budget |
| 0.6.0: clients, model servers and learning | 8 | Requests that no host knew to be barred from a depth |
| 0.6.0: the operator's tools, certificates, power cuts and the chart | 8 | `helm rollback`, which was only a lead |
| the fixes to sick replicas and drains | 5, of which 1 was new with them | A mended host that rests under a cap |
| the fixes to the store and servers | 6, of which 4 were | Copies of voters' folders that pass for current |
| the fixes to services, models and rankers | 9, of which all were | Services that drain, stop or never close with no stated length |
| the fixes to budgets, with a record of 31,543 requests under 49 faults | 6, of which 2 were | A cut that a long call outlasts; paused namesakes; wide hosts with long calls |

Neither record had a lost change, a fallen version or a wrong ranking. As before, every find came from reading the code behind one promise and then trying it.

## What the fixes taught

**Sixteen of the 26 finds in the fixes were regressions, and nearly all were refusals.** A fix that refuses whatever it cannot prove also refuses sound uses that nobody had listed: an empty 404, a draining service, `Resize`, two copies of one ranker.
The scripts of the original bugs passed throughout, and so did the tests. What found them was to run one script on both 0.6.0 and the new build.

**One fix overspent.** It let a call start with less than the usual margin, so that a baseline of a second would be served. Ordinary jitter then spent 1.09 of the budget. It [was narrowed](bugs/a-call-of-a-second-was-never-made.md).

**No seeded test tripped by chance,** though we had expected that of most changes. The fixes kept to paths that only their own fault takes. One [tripped for a real reason](bugs/a-restart-just-after-a-first-cap-ended-the-make-up.md).

## Replaced tests

The four later checks also read each test that the first fixes had changed. They found two weaker: the test of a process's drain, and the fuzzer's check of JSON. Both were made strict again.

| test that went | why | its successor | read by someone else |
| --- | --- | --- | --- |
| `EarlierRelease.*`, three | They guessed the release of nodes that are now refused. | `EarlierRelease.GetsNoVersion`, `.UnlessItIsTheLast` | Yes. The successors leave out coordinators. |
| `FullFoldersInAnUpgrade.*` | It needs a voting coordinator of 0.5.0. | none | Yes |
| `LastVersion.IsKept*IgnoredIfDamaged` | It expected a damaged file to pass for an empty folder. | `SavedVersion.*` | Yes |
| `*GoOnOnceTheLostNamesStartWithEmptyFolders` | It expected an empty folder to count as consent. | `*WaitBesideEmptyFolders*`, and the old body with `--accept-loss` | Yes |
| `test_a_change_that_such_a_snapshot_took_unheard*` | It expected a snapshot to go on unasked. | The same, after `machines recover --accept-loss` | Yes |
| `test_a_host_stops_a_snapshot*` | It let the snapshot take changes until a host spoke. | `test_a_snapshot_of_the_only_voter_takes_no_change*` | Yes |
| `test_a_host_that_was_drained_under_its_process_id*` | It needs nodes of 0.5.0. | `test_a_drain_of_a_process_holds_its_machine*` | Only before it was made stricter |
| `StagedGateway.GivesEachSideItsOwnName*` | It expected the translation that misnamed depths. | `StagedGateway.PassesOnTheName*` | No |

The last changes to `tests/failures/census_test.cc` and `tests/budget/rules_test.cc` came after those readings.

**Two exceptions in the guarantees grew, and both are open bugs.** A call that is running at a cut could always outlast it, but the page had admitted that only of deep cuts.
The other is new: [the mend of a first cap's outage](unknown-hosts.md) lets hosts that the census lacks take a fleet past its cap. That trades an outage for a rare overspend, which is the wrong way round, and it has no test.

The lab starts every coordinator with `--accept-loss`, since its random faults empty folders and expect no operator. So no scenario meets the wait for an empty folder, and only `OldFolderAndOldStore.*` and `test_old_folders.py` do. The flag should follow the fault that empties a disk.
Simulated coordinators also keep their folders by default, and now [read them beside a restore](unknown-folders.md#a-gain-that-we-did-not-plan). Tests of restores that nobody recalls, other than those of the census, may therefore try less than they did.

## Not checked from outside

- The fixes to the 26 finds above, and the tests that those changed: `test_only_copies_of_a_ranker_share_an_identity`, `LongCalls.ABaselineRunsWithinTheHardLimit`, `ServiceRequest.NoFrameworkFinds*`, `test_the_depth_goes_in_a_json_field_*`, `StagedGateway.PassesOnTheName*` and `KnownBugOfTheCensus.HostsAreMissed*`.
  A Python ranker's identity is now a digest of its code and weights, so two models with one digest would mix.
- The fixes to the chart, to hung disks and to learning.
- Rules 18 and 19 of the budgets have no Spin model.

## Leads

- A gateway passes on an error from any matcher, even after another has sent a baseline. So does a matcher with a second opinion's rejection.
- With `second_calls = false`, one busy replica of five caused 1,646 refusals in 3 s. That setting also skips a model server's checks of each request.
- A move to another prefix of the same guarded store seems to leave no tombstone. Nobody tried a move that is given up after its tombstone.
- Raising and lowering `lanes` again and again may compound the count of silent lanes.
- `tariff certs` on a joined server makes a key that is good for every host.
- A disk whose reads hang too may freeze a guard's report. With most coordinators' folders hung, commands blame the store.
- A gateway that resumed from a pause once refused a fresh unary call after 14 of its 1,500 ms.
- One check script replaces two of three voters with no `--accept-loss`, and expects the fleet to go on. That is [the loss](folders-in-doubt.md) that another script shows, so the fleet now waits. With the flag it passes.

## What the fixes cost

These are runs of `bench/one_machine.py 4x4x12 --load 0.7 --trip 100`, which is 352,800 requests a second, on 32 virtual cores of an AMD EPYC. The two builds ran in turn, and nothing else ran.

| | 0.6.0 | after the fixes |
| --- | --- | --- |
| stolen, % | 0.1, 5.2, 13.0 | 0.4, 3.0, 1.4 |
| µs of processor time a request | 26, 29, 29 | 28, 28, 28 |
| p99, ms | 11, 15, 31 | 12, 14, 13 |
| share | 0.999, 0.999, 0.970 | 0.999 in each |
| refused of 4,231,848 | 0, 0, 14,555 | 0 in each |

So any cost lies within the spread, though the two quietest runs differ by 2 µs. That path has one product and no HTTP. The cost of the health probes was not timed.

On a Xeon of 2.1 GHz, the whole build took 175 processor-minutes, and the programs alone 86. Most of that is parsing headers: one matcher's file took 9.9 s to parse and 13.0 s to compile.
A precompiled header of the libraries saved about a fifth with GCC. With Clang, `-O1` and the protocol's headers too, it halved the time. Neither was adopted.
