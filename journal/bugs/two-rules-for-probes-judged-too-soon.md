# Two rules for probes judged too soon

All figures are simulated.

- **Found by** two older tests, after the changes for [refusals without cells](../refusals-without-cells.md).
- **How it showed.** A matcher warned its gateway of copies that it had sent to a sound host. And where all matchers crawled, a request was refused over 100 ms after a quarter of the hosts were cut off.
- **Cause.** A host counted as in doubt in the very instant of its probe. And a standby took a lag of half a patience for starvation, so it did not probe its hosts when it got work.
- **Fix.** A probe gets a round trip first. A standby probes up to a lag of a whole patience. With 60 hosts cut to 0.45 cores, eight seeds refused a mean of 856 with the old limit, 870 with the new, and 1,228 with none.
  We found that limit by switching it, and did not follow the refused request.
- **Tests.** `HostRule.AHostHasFewCopiesUnread*`, `Sluggish.APeerThatHasReallyFailedIsStillLeft`.
