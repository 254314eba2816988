# A region that had just returned went unused

**Found by** the project's own random faults.

**How it showed.** The only other region stopped 0.2 s after this one's routers had returned. 117 to 154 requests were refused, on eight simulated seeds.
Users who were cut off with a returning region were refused for 0.8 s while its hosts idled.

**Cause.** Cells wait for most of their hosts, and gateways for most of the cells, so that the first one back is not swamped. Those waits also held when there was no other way.

**Fix.** The waits now keep only the planned share away. A request whose other cells are silent or in doubt goes to a returning one, and so does a copy that has no time for a second fault far away.
Such a gateway states no `onward_ms`. One that does not serve yet says `opening`, and the library uses it last.

Three of those seeds still refused 1, 7 and 10. Their requests had reached the returning region's gateway, which sent them on to the paused one. It saw no other way, so it did not hedge, and timed out with 3 ms left.
A cell that gathers now counts as a way where none serves, and at home it needs only time for one and a half baselines. The test now runs four seeds.

**Tests.** `Return.ARegionThatIsJustBack*`, `Return.CallersWithNoOtherWay*`. `Return.AGatewayThatHasYetToLinkAbroad*` had cut the users off with the routers, and so passed only by refusing
them all. It now cuts only the routers, keeps its bound, and also allows no refusal.
