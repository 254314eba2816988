# A busy host never tests a large unit (open)

**Found by** an independent, model-run check of the fixes to hosts.

**How it showed.** One host of two lanes had 60% of its budget in baselines. A caller whose costs were in a unit 100,000 times the policy's was
refused every time. With three hosts at 80% its first answer came after 23 s.

**Cause.** A test needs room for the whole stated item, and a host saves that only out of depth. Before tests were metered the caller was served at
once, at the risk of overspending.

**Fix.** None tried. The matcher could keep baselines off the host that is saving.

**Tests.** `KnownBugOfFears.ALargeUnitIsNotTested*`, expected to fail.
