# The control plane waits after some faults (partly open)

Found by the developers, who recorded each as a limit.

- **A change waits while over half of the coordinators are down,** though the store is up. A version is released only once half hold it, so that nodes can restart while the store is down.
  The design without that refused 63% of `dark_restarts`. No design has both: if one coordinator may release, a poll must reach all. Test, expected to fail: `KnownBug.AChangeWaitsWhileMostCoordinatorsAreDownThoughTheStoreIsUp`.
- **A planner that died beyond a cut was replaced after up to 30 s (fixed).** Its only sign of life was a plan every 20 s. A coordinator beyond a cut now challenges a quiet planner by a version, which it must
  answer with a plan in 1.5 s. That costs two versions every 2.5 s, but only while two sides reach the store and not each other. Test: `BeyondACut.APlannerThatDiesIsSoonReplaced`.
- **Inside etcd:** the leader keeps 20 KB for each rejoin. [A far member's wait](a-far-member-served-nobody-after-a-rejoin.md) and [a member that counted twice](a-rejoining-member-counted-twice.md) have their own notes.

`tariff demo` was said never to finish starting on one core. It started in each of the tries, in 17 and 39 s, on one core of a busy machine.
