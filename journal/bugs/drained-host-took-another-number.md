# A drained host went back to work under another number

**Found by** an independent, model-run check of clients' records.

**How it showed.** With `--number any`, a drained host that was paused for 11 s, or restarted, ran a third of the requests again.

**Cause.** A drain names a number. The host gave its number up, and matchers grant no drained one.

**Fix.** A host that claims a number says which it gave up, and gives a digest of its machine's name and its own addresses. If the number that it last had
is drained, the matchers grant it that one alone. Handing drained numbers to any claimant was rejected, since replacements would then idle.
Matchers that restarted with the host forgot that digest, so the plan now keeps it for as long as the drain lasts.

**Test.** `AnyNumber.ADrainedHostStaysDrainedThroughAPauseOrARestart` and `AnyNumber.ADrainedHostStaysDrainedIfItRestartsWithBothMatchers`.
