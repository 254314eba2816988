# A baseline waited for a call that overran

**Found by** `ShortDeadline.RoomFarAwayIsUsed`, once a matcher tried its idle hosts in another order.

**How it showed.** A baseline of 3 ms reached a host with 7.1 ms left, started with 2.9 ms left, and was refused.

**Cause.** An optional call that is expected to end within about a millisecond is let finish. This one ran 3.5 ms over, and no timer made the host look again.

**Fix.** A host that spares a call wakes at the last moment at which its baselines can safely start, and interrupts the call then. That timer seldom fires.

**Test.** The one that found it. It failed on 3 of 24 simulated seeds, and now on 2. Those two lose a request that was under way as its region died,
and had [no time for the way left](a-far-peer-never-timed-out.md).
