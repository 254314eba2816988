# Majorities, folders and members

## The problem

Half of the coordinators could acknowledge a change, so that two regions could go on without either. Four runs then lost a change, or lowered a host's version:

- One of two coordinators missed it, the store went back, and every node restarted.
- A coordinator without a folder counted as having saved it.
- Folders took no writes, and it was released 0.3 s later all the same.
- Two coordinators had no `--peers`, so each was its own majority.

We had called the first [unfixable](limits-of-the-control-plane.md). That assumed that two sites are all that there is.

## The rules, and what each closes

| rule | closes |
| --- | --- |
| One threshold, `n / 2 + 1`, for releases, polls and rolls. Partial polls are gone. | the first run |
| Every coordinator has a folder, and only a save counts. One whose last save failed says that it has no vote, so nobody stores versions that cannot be released. | the second and third |
| The version names the members. | the fourth |
| A coordinator whose folder was empty has no vote until it has polled a majority of the others, or has heard every member. Until then it saves nothing, or a restart would give it a vote. | a new disk that makes a majority with those who missed the change |

`model/folders.pml` finds a fault without any one of the first, second and last.

## How the members change

| option | why it won or lost |
| --- | --- |
| A command adds or removes one. | Lost. `--peers` must change anyway, so there would be two steps that can disagree, and scaling the Helm chart would need a hook. |
| Refuse links from a coordinator with another list. | Lost. Lists differ during every rolling change, and one that dials nobody has no link to refuse. |
| **The planner makes the change that a majority's lists ask for, one member at a time.** | Won. The manual's steps stay as they were. Release 0.5.0 already stored the names, so an upgraded fleet has its members from its first read. |
| Joint majorities, for several changes at once. | Lost. A second set in each version, to save a second. |

A fleet that has lost its majority needs no command either. Starting a coordinator under a lost name, with an empty folder, is the operator's statement that the old folder is gone.

## What is left

An old folder looks like a sound one. If the store goes back with it, and all other holders are away, a majority without the change goes on. To close that, every restart would have to wait for all members,
so one dead coordinator and one restart would stop all plans. We kept the store as the second witness. Hosts that remember the change do not serve, and it comes back, or forces a choice, with its first holder. [A later rule](old-folders.md) closes this.

## Wrong guesses

- We expected a coordinator at a third site to need no code. It won the race to store version 1, and so planned, with every lease crossing to a site without routers. Its turn now comes last.
- It also reported a change as in force beside routers that held a lost version, since only their own coordinators knew of them. Those now tell the others.
- We let the simulator's first version wait for folders too. That changed which matcher each host first met, and tests of stranded floors with it. Its fleets now begin with that version committed; a daemon's never do.
- Adding the simulated tiebreaker gave every later machine another seed, and tests with tight limits failed by chance. It now draws its own.
- Most tests of forks had a majority of coordinators forget everything. With empty folders those now refuse to go on, so the tests give them old folders.

## What a second look found

A check on real processes, by someone who had not written this, and the simulated fault tests found these.

| find | cause | fix |
| --- | --- | --- |
| **A lost change.** A fleet grew from one coordinator to three. The store went back to before that, and the first returned with an empty folder. | It took its members from the old version, and so had "heard all" by itself. | An empty folder must hear its own `--peers` too, or a majority of them. |
| One of two, restarted without `--peers`, removed the other. | Half of the members may ask for a removal, since they are all who stay. | An empty list asks for nothing. |
| The one control machine returned from a snapshot that lacked only plans, and no restarted host ever served. | Hosts waited for the number that they remembered, and no plan comes while none serves. | They state that number, and a coordinator passes it once their last change is covered. |
| A cut just after all coordinators restarted stopped a region for 0.6 s, in 4 of 12 seeds. | The coordinator had heard the region, but only its standby, and gave that the whole cap. The third site made this old race likely, since reports reach it last. | While it warms up, it takes no change until it has heard each matcher that has hosts. |
| A cut took 290 ms where it had taken 130. | The simulated operators had dialled the third site. | They are given only the regions' coordinators. |
| After a restore, coordinators with new names took it up only if no router ran. | A router handed back its version, whose members they then waited for. | If all that they list have empty folders, and the store has shown them nothing else, they become the members all the same. |
| With most folders full, restarted hosts do not serve. | The next planner stores a version before it knows that its save will fail, and reads wait for that version. | [See below](#full-folders). |

Two tests were wrong, and changed. `ShortDeadline.ACellThatReturns*` read the allowance of one host, which its matcher may park; it now asks as much of the region's sum.
`Rolls.NoneIsBelieved*` starts hosts that must be admitted at once, so they share their region's claim.

## Full folders

With most folders full, the store soon holds a version that cannot be released, and every read waited for it. We compared these on paper, and built the last two.

| option | why it won or lost |
| --- | --- |
| Release it unsaved, as 0.5.0 did. | Lost. That is the third run. |
| Release only plans unsaved. | Lost. A host's version could fall again, and one attempted change would still block all reads. |
| Answer with what most folders hold. | Lost. A read-only snapshot of a folder would take back a change that the store still has. `FullFolders.OldOnes*` |
| **Answer with the released version, if a majority can have voted for no later one.** | Won. A process knows its own votes, and its predecessors' end at the version with which it caught up. |
| **Try a save before the start, and count what the folder holds.** | Won. Restarted coordinators then store nothing, and release what they had. |

Nodes still wait if a version was stored unsaved and most of the coordinators then restart, because that cannot be told from old folders. They also wait if saves hang and never fail.
On real processes, with one coordinator whose disk was full, restarted nodes answered all of 157 requests in two runs.

**Wrong guess.** Our first test of old folders still passed when a coordinator took its folder's word for its votes, since nobody had an older version released. `OldFullFoldersDoNotVouch*` fails then.

## Are the changed tests as strict?

Checked by reading each pair, before [the last review](review-of-replaced-tests.md#the-review-before-majorities-landed) and its repairs. Where a row says "no", the older case has no test.

| test | as strict? |
| --- | --- |
| `KnownBugOfFolders`, `KnownBugOfPeerLists` | Stricter: each now asserts the safe outcome. |
| `FullOnes*` | No: it is inverted, since a change that no majority has saved is now held up. |
| `KnownBugOfHandovers` → `AHostThatRanOnAnotherMachine*` and three more | Stricter. None runs the name on both machines at once, which gives both the claim. |
| `Release.NeedsOnly*`, `AMovedHostServesWhile*`, `OneThatRestartsWithASharedList*`, `InTheDark.NodesWait*`, `LostStore.*`, `Unheard.*` | Yes, at the new threshold. Service with half is given up on purpose. |
| `Rolls.NoneIsBelieved*` | Yes for the cap, in four cases for two. Lanes are now checked only where the island has a majority. |
| `PartialRead` → `AmongAMinority`, `WeakenedRule`, `Signers`, `Signing`, `SessionFiles`, `Crew`, `LoneCoordinator`, `SilentCell`, `SilentPart` | Yes. Each broken rule is still noticed, and the one check that went was of the partial flag. |
| `HostsAheadOfTheStore`, `TwinVersion`, `BlindRestore` | Yes. Old folders in place of none keep the fork possible. |
| `ForkedStore` with hosts, `ForgottenRestore` | No: they now clear the hosts' memory, so no host enters these forks with a remembered change. `AHostServesNeitherBelow*` covers only a lost change, and nothing covers lost plans alone. |
| `Handover.MatchersThatForget*`, `NorOneThatStartsInANewPod*` | No: the matchers no longer serve, so the host cannot, whatever it remembers. The missed-move tests take over, except for a new machine at both starts. |
| All that use `Cells` | No: an added host is handed its region's claim, which no real one gets. No cell is reshaped around a host that waits 5 s. |
| `PeerLists.AColleaguesAddress*` | Yes. No test gives one of two members an empty list, which removes the other. |
| `test_breaks.py`, `test_install.py`, `test_two_fleets.py` | Yes. |
| `test_released_data.py`, `test_store_pair.py` | No: the coordinator must now keep its name. Released data is no longer opened under another, which 0.5.0 allowed. |
| `test_a_new_authority_needs_no_new_version` | Its checks are the same, but it sleeps 4 s for a claim, which a busy machine can outlast. |
