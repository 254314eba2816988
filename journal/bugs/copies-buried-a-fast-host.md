# Copies buried a fast host

**Found by** timed runs of `wide_hosts`, which refused up to 0.5% with no fault.

**Cause.** A stall of one host sent all of its requests to the next at once. That one had the lanes, but its own thread fell behind, so it was hedged too. Gateways and callers were warned, and added copies.

**Fix.** A matcher leaves at most 32 copies unread at a host, and does not warn of a host that is only behind. [The decision](../fast-refusals.md) has the figures.

**Test.** `StalledFastHosts.*`, `HostRule.AHostHasFewCopiesUnreadAndTheRestFollowAsItReads`.
