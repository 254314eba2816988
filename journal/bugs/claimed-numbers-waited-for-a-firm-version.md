# A move out of a cell of `--number any` hosts waited while half of the coordinators were down

- **Found by** the developers, as the rest of [an earlier fix](moves-waited-for-a-firm-version.md).
- **How it showed.** In a simulated fleet with one of two coordinators down, the handover never ended.
- **Cause.** Such a cell had to settle the move, which needs a firm version. Otherwise matchers that restart and forget it could let a running host keep its number.
- **Fix.** A host loses its number after 10 s without a matcher. So the move is also done once the two matchers that agreed on it have both run for that much longer
  (`matcher/parting.h`). A forgetful successor may grant the number again, but cannot vouch for the host that takes it.
- **Cost.** Such a move takes 11 s instead of one, and starts over if a matcher restarts.
- **Test.** `Handovers.OfClaimedNumbersEndOnceThoseHaveLapsed*`.
