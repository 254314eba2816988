# Matchers without cells that restarted undid a first cut

- **Found by** a simulated fault test.
- **How it showed.** The fleet spent 6.8 lanes under a cut to 5.
- **Cause.** A matcher that could get no read trusted any version that no peer exceeded. Its hosts and gateway had all missed the cut that its predecessor had taken.
- **Fix.** With no cap, it also needs a host's word that a matcher which has caught up is no newer.
- **Test.** `SilentPart.MatchersThatRestartAmongHostsThatMissedACutSpendNothingThatWasGivenAway`.
