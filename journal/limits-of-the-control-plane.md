# Bugs of the control plane that have no fix

Each of these has two runs that look the same to every node in reach, and call for opposite acts. So a design can only choose which run to get wrong. All were argued on paper, and each has a test that is expected to fail.

## A change waits while over half of the coordinators are down

Let one coordinator of three release a change alone. It and its region are then cut off, the store stops, and a host that had the change restarts and reaches the other two.
They see what they would see if the first had died with no change made. If they answer, the host's version falls. If they do not, no node can restart while the store and any one coordinator are down.
A fleet that [never answered then](bugs/control-plane-waits.md) refused 63% of its requests in one scenario, so we let the change wait. Test: `*AChangeWaits*`.

## Half of an even number of coordinators can miss a lost change

We held this to be unfixable, since two regions could otherwise set no cap while one was lost. [A third site](majorities.md) lifts that.

## A backup cannot know what nobody has noticed

We argued this, and were wrong to stop there: [the backup now asks](confirmed-backups.md), and fails without an answer.

## A restore by 0.4.0 goes by clocks

Such a restore records only its time. In one run a change is made at noon, and a restore at one o'clock gives it up. In the other the restore comes first, the store goes back, all clocks are set back to noon, and the change is made.
The two versions are then the same in both runs, so the fleet must give up both changes or neither. We tried neither, by removing the rule. The known bug's test passed,
but `Restores.OneThatACoordinatorOfTheFourthReleaseTakesUpStands` failed: with no fault and right clocks, a restore during an upgrade no longer took effect. So the rule stays. Test: `KnownBugOfLineage.*`.

## A node that outlasts the lineage is taken for a fork

A router returns with a change from any of the runs that there have ever been. The coordinators must tell that from a change of a run which the store has lost.
Runs have random ids, since a store that goes back would repeat any counter. To know them all takes room that grows without end, and a version is limited to 1 MiB.
So some limit must exist, and beyond it either a lost change is dropped unseen, or a sound node is named. We name it. Test: `KnownBugOfLostVersions.ARouter*`.

## Elsewhere

- [A reboot beside a lost member that takes half of the coordinators](bugs/a-reboot-beside-a-lost-member-stopped-the-store.md).
- [A revoked signature, with neither the store nor folders](bugs/a-restarted-coordinator-did-not-sign-again.md#what-is-left).
- [Stolen and shared keys](stolen-keys.md).
