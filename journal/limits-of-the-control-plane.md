# Bugs of the control plane that have no fix

Each of these has two runs that look the same to every node in reach, and call for opposite acts. So a design can only choose which run to get wrong. All were argued on paper, and each has a test that is expected to fail.

## A change waits while over half of the coordinators are down

Let one coordinator of three release a change alone. It and its region are then cut off, the store stops, and a host that had the change restarts and reaches the other two.
They see what they would see if the first had died with no change made. If they answer, the host's version falls. If they do not, no node can restart while the store and any one coordinator are down.
A fleet that [never answered then](bugs/control-plane-waits.md) refused 63% of its requests in one scenario, so we let the change wait. Test: `*AChangeWaits*`.

## Half of an even number of coordinators can miss a lost change

An independent, model-run check found this. One of two coordinators is down while the other acknowledges a cap. Every node restarts, the store has an old disk, and the second coordinator is late.
The first sees a sound store, a folder that agrees with it, and a silent colleague. It sees the same after any plain restart while its colleague is down, and the fleet must then serve.
The other way out is to acknowledge only with a majority, but a fleet of two regions could then set no cap while one was lost. So hosts serve without the cap until the second returns and refills the store.
To wait for a majority only at a cold start would not be rare enough: one of two regions could then not serve after a power cut for as long as the other was lost, although its store was sound.
A tie-breaker, such as the first name or a vote of the store's, does not help: the half without it cannot serve, and the store's vote goes back with its disks. Hosts' remembered versions end with a power cut.
With an odd number any two halves meet, and this cannot happen. Test: `KnownBugOfFolders.*`.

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

## A coordinator that lists itself starts no fleet

Its only peer's address leads to itself, and the store is empty. Either it is alone, or a name server gives its address for a colleague's, as when a pod has taken over another's address, and that colleague holds the only copy of the policy.
To start would replace that policy, so it waits, and commands name the address. Test: `KnownBugOfPeerLists.*`.

## Elsewhere

- [A host that ran on another machine within its vow](bugs/a-host-that-changed-its-matchers-went-back.md#the-wait).
- [A reboot beside a lost member that takes half of the coordinators](bugs/a-reboot-beside-a-lost-member-stopped-the-store.md).
- [A revoked signature, with neither the store nor folders](bugs/a-restarted-coordinator-did-not-sign-again.md#what-is-left).
- [Stolen and shared keys](stolen-keys.md).
