# Only the last release may run beside this one

**The problem.** Code for nodes of 0.2.0 to 0.4.0 carried four known bugs: a lost change, two lost drains, and answers for an unknown product. Each was called unfixable, because the old node could not be changed.
It can be refused.

**Telling 0.4.0 from 0.5.0.** Both say protocol 3 and version 0.4.0, and 0.5.0 must stay accepted.

| option | outcome |
| --- | --- |
| A new protocol number. | Nodes of 0.5.0 would refuse it, so a fleet of one region would have an outage. |
| Only say so in the changelog. | A forgotten node of 0.4.0 would serve a drained host, and nothing would say why. |
| Judge each kind of report by a field that 0.5.0 always sets. | A gateway's has none. |
| Judge the hello, whose lineage tip 0.5.0 always dates. | Chosen. A node that has no version yet has no tip, so its link is closed once when it gets one, and its next hello tells. Later releases state their number, and skip that. |

**Two wrong guesses.** A host's tip is a copy of its matcher's, unknown fields included, so it tells nothing. Hosts are judged by `Beat.first_version`.
And a host sends that only to matchers: our first rule would have had coordinators refuse every host of 0.5.0.

**What stays, since it opens stored data.** Signed versions cannot be rewritten as they are read, so `unlisted_drains` and `stated_share` are still understood, though never written.
A restore by 0.4.0 is still entered in the lineage, or nodes of 0.5.0 that hold it would see a fork. It just gives nothing up by number.
A state of 0.3.0 no longer sets its cells' allowances aside. Its caps count as a cut, so an unheard region is assumed to spend in full.

**What stays for 0.5.0.** Three flags that are always set, `lease_shrinks`, `leases_shrink` and `heeds_unlisted_drains`, and the lineage's dates.

**The tests that went,** as read by someone who did not write the change. Those of former allowances, drains and matchers, of an earlier command's conflicts, and of reports, clocks and pulses of 0.4.0 have no subject left.
Those of stored forms and restores of 0.4.0 still check that such data opens, and now also that it gives up no change. `ADrainEndsWithItsHost` asserted the bug.
One gap is left: no test runs a real node of 0.4.0 against this release, so its refusal is shown only by `EarlierRelease.*`.

## After 0.6.0

Release 0.6.0 states its number in each hello, so the rule is now one comparison, and the guesswork above is gone. A coordinator of 0.5.0 [could lift a budget](bugs/an-old-coordinator-lifted-a-budget-in-kilowatts.md) that it could not read.

**What went.** The three flags that were always set, the votes that were shown to coordinators of 0.5.0, the marking of drains for hosts that still ran it, and its frame for payloads.

**What stays.** Drains that 0.5.0 stored under a process's name are stored data. Links still fall back on protocol buffers, which stock gRPC callers and any change of the frames' layout need.
A host's report still states its release, since a coordinator of 0.6.0 would otherwise take its name for a process's.

**The tests that changed.**

| test | now |
| --- | --- |
| `EarlierRelease.*`, on the guesswork | `EarlierRelease.*` in the simulator: a node without a release gets no version, and one of 0.6.0 does. |
| `FullFoldersInAnUpgrade.*` | Gone. It needs a coordinator of 0.5.0 among the voters. |
| `test_a_host_that_was_drained_under_its_process_id*` | `test_a_drain_of_a_process_holds_its_machine*`, from a store that 0.5.0 wrote. It also undoes an `undrain`. |
| `test_groups_keep_the_cap*` | It no longer waits for groups to end at a rollback, since 0.6.0 has them. |
