# A name passed to a host with an older version

**Found by** an independent, model-run check on real processes.

**How it showed.** A second host waited in a running host's name. When the first was killed, the name's next answer stated an older plan, in 8 rounds of 10.

**Cause.** A plan reaches a host with its next beat, and a host that works gets those sooner than one that waits.

**Fix.** A version passes with the name: the matcher does not hear the next holder until it has all that the last one was offered. Hosts that wait get each version at once, so this seldom delays them.
A read at each passing would do too, but would idle the name while no coordinator runs. The script now has no such answer in 10 rounds.

**Test.** `HostNamesakes.TheSecondStatesNoOlderVersionThanTheFirstDid`.
