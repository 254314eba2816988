# A matcher that died with some hosts stranded its whole floor

- **Found by** a simulated fault test.
- **How it showed.** Under a tight cap, the other half of the hosts served nothing for 15 minutes.
- **Cause.** The matcher might have been cut off, and have put all of its floor on the few hosts that it still had.
- **Fix.** A floor shrinks with the hosts that are present. See [double faults](../double-faults.md).
- **Tests.** `Membership.AMatcherThatDiesWithHalf*`, `Leases.AMatcherThatIsCutOffWithSome*`.
