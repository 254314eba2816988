# Routers gave up a cut that the store had lost, and nothing told of it

**Found by** an independent, model-run check on real processes.

**How it showed.** Every disk of the store went back to before a cut, and all coordinators restarted. Routers kept the cut, and status named them. The store then counted past their
number, and the coordinators restarted again. Spend went from 1.56 to 3.4 lanes under a cap of 1.6, and status called the policy in force everywhere.

**Cause.** Only a coordinator's memory of numbers held the routers back. They took whatever a coordinator offered. Hosts took any higher number, so a restart of the routers lifted a cut too.

**Fix.** No node takes a version that lacks its last change, unless a restore or a refill has told of the loss. The holder keeps the evidence, so no other node's restart can lose it.

- A router has the lineage, and declines by itself. Its hello and its reports carry the *tip* of that lineage: its version and its last change.
  A coordinator compares that with the store, and names the router.
- A host's slice has no lineage. Its matcher tells it the tip in a beat, and the host repeats that. A matcher offers no slice to a host whose tip it lacks, and names the host.

A tip names the version that it describes. Otherwise a host that had just taken a restored version would pair that number with the change that the restore gave up, and be stuck.

Reading the code showed that a router which said hello before it had a version erased its own entry with each message. Its hello now counts only while it has that version.

A second check found that such hosts kept their version, but still took their share of a divided budget from the restarted matchers: 1.9 times the cut. A matcher now sends
such a host an empty tip, and the host then takes no more than its own plan gives it. That can take a second, since the matcher first makes a read. The first try had the host compare
version numbers by itself, and left 1.84 times the cut until the store had counted past: the new history uses the very numbers that the host has lately held.

**Weighed, and not built.** The tip in the slice itself would change the digest that coordinators of 0.3.0 sign, so new matchers' slices would fail the hosts' check.
To refill the store from a router would let a router's key choose the policy.

**Cost.** About 20 bytes in each report and each beat of a host. Named nodes take no change, even an urgent one, until a restore.
A host learns the tip up to a beat after the change. Once every holder has restarted, nothing tells of the loss.

**Still open.** Under a divided budget, a matcher that restarts can take the lost version from a gateway. No coordinator then gives it a read, so it serves nothing until a restore (3 of 5 real runs).
To serve would be unsafe, since it cannot know that the version is the last that its cell had settled. `KnownBugOfLostVersions.*` holds that.

**Tests.** `NodesAheadOfTheStore.*`. Three tests expected such a node to take the other history by itself, and now expect it to wait:
`OvertakingStore.TakesALostChangeFromNoRouter*`, `TwinVersion.OfARouterIsNamed` and `HostsAheadOfTheStore.*`.
