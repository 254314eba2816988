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
