# A rewound store counted past an acknowledged cut, and its holder gave the cut up

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** West was cut to 0.3. The store's disk went back a few versions, and two of three coordinators restarted with it while the third was paused.
Plans alone took the store past the lost number. The third returned, west's budget went back to 0.9, and neither the history nor status told of it.

**Cause.** A store counted as behind only if its number was lower, or equal with another mark. Any higher number was adopted, from the store or from a colleague.

**Fix.** A version with a higher number is a *fork* if it lacks the coordinator's last change: its own last change is older, or that change's receipt is neither
there nor forgotten. A fork is never adopted from the store, which then counts as behind and is refilled as before, above both numbers. Plans yield to that refill, as
they do to a change, and colleagues that follow the fork do not count as holding something newer.

- A colleague's fork waits for a read. If the store is not behind, the fork is itself the lost version, and is adopted so that this coordinator can refill for a
  holder that does not reach the store. To refuse every fork would have left the fleet split for as long as that lasts.
- An operator's restore outranks every holder. It is told from a refill that did not know of the holder by its number, which comes from the clock, and by its time.
  The second kind is corrected by another refill.

The other design was to adopt the fork and write the change back afterwards. It needs no new rule for the quorum, but hands the lifted cap to the holder's
region, and for as long as the holder cannot write. It was not built.

This fix went by receipts and by the size of a refill's leap, and missed several forks. [A lineage](forks-hid-a-lost-change.md) has replaced both.

**Test.** `OvertakingStore.*`. `IsFollowedByACoordinatorThatOnlyMissedChanges` and the two `OutranksTheHolder*` guard the other side.
