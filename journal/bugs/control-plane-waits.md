# The control plane waits after some faults (open)

Found by the developers, who recorded each as a limit.

- **A change waits while over half of the coordinators are down,** though the store is up. A version is released only once half hold it, so that nodes can restart while the store is down.
  The design without that refused 63% of `dark_restarts`. No other was tried. Test, expected to fail: `KnownBug.AChangeWaitsWhileMostCoordinatorsAreDownThoughTheStoreIsUp`.
- **A planner that dies beyond a cut is replaced after up to 30 s.** Its only sign of life is a plan every 20 s, and more of them would each be a version for the whole fleet. No other sign was tried.
  Test, expected to fail: `KnownBug.APlannerThatDiesBeyondACutIsReplacedLate`.
- **Inside etcd:** a rejoined member may serve no client for 7 s, the leader keeps 20 KB for each rejoin, and a member that dies as it changes identity can count twice. [The guard's notes](../store-guard.md) have what was tried. These have no test.

`tariff demo` was said never to finish starting on one core. It started in each of the tries, in 17 and 39 s, on one core of a busy machine.
