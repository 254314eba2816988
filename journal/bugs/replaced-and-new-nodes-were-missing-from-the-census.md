# Replaced and new nodes were missing from the census

- **Found by** reading the census's rules, and then shown in the simulator as a fleet above its cap.
- **Cause.** A matcher that was cut off and replaced was dropped, though hosts could still join it. A new host served before a report named it. After a restore, a silent matcher counted only for the hosts that the backup knew.
- **Fix.** See [the three gaps](../census.md#three-gaps).
- **Cost.** A host idles beside a matcher that lost the coordinators over 7 s before or after it did, until that matcher reaches one. Each start of a host sends a small report from each of its matchers. A matcher that is dead at a restore with restarted coordinators costs all depth under a cap, until it returns, is replaced or is retired.
- **Test.** `UnconfirmedCut.IsNotMissedByHostsThatLaterJoin*`, `*ItsHostsWereCutOffAsSoon*`, `*ASilentMatcherCountsForHosts*` and `Census.CountsEveryReplaced*`.
