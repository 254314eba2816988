# A reboot beside a lost member stopped the store

**Found by** the developers, who wrote it down as a limit after a failing run.

**How it showed.** With one of three members gone, another was away for over 5 s. The store then waited for `tariff store recover --accept-loss`, though both disks were sound.

**Cause.** The absent one [could have been through a recovery](../store-pairs.md#what-it-costs) with the third, and have had its disk put back. No guard can tell.

**Fix.** We had twice concluded that nothing could be done, because we looked only at the guards. But a change is acknowledged only once half of the coordinators hold it, so a poll of a majority finds every such change without the store.
A coordinator that finds the two waiting now polls its colleagues, and orders a recovery that must keep the version it found. The founder checks its replayed log against that, and otherwise goes on waiting.

- The order names each guard's ticket from before the poll, so a late one does nothing.
- The generation counts as a recovery. If the third does hold another, of which no change was acknowledged, it cannot outrank this one.
- Nothing is lost, so the numbers do not jump, and the history has no break.

The same word would be safe after any loss of a quorum. We kept it to this case, so that the store's own promise rests on coordinators as little as possible.

**What is left.** If half of the coordinators restart too, as when each of three machines has a member and a coordinator, nobody knows the last change for sure. A folder may be as old as a member's disk. The store then still waits for an operator.

**Cost.** While no member serves, each coordinator asks the guards for a report once a second.

**Tests.** `Guard.APairGoesOnAfterAReboot*`, `Guard.APairThatLacks*` and `test_a_reboot_beside_a_lost_member*`.
