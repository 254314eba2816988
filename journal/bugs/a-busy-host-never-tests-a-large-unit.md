# A busy host never tests a large unit

**Found by** an independent, model-run check of the fixes to hosts.

**How it showed.** One host of two lanes had 60% of its budget in baselines. A caller whose costs were in a unit 100,000 times the policy's was
refused every time. With three hosts at 80% its first answer came after 23 s.

**Cause.** The host added the whole stated item to what its last second held, and could save that much only out of depth. But that spend leaves
the window while the item runs. One lane's item adds at most one lane, so a host that may spend a lane has room for any item however busy it is.

**Fix.** Held room is checked against each window to come, with the item and the calls under way in it. The same caller's first answer came after
0.4 s on real processes. In 450 random cases of one host's scheduler, with true items of 0.02 to 3 s under uneven load, the highest second was 1.046.

**Cost.** An item that is truly so long now runs on busy hosts too, and their baselines meet the hard limit meanwhile.

**What no design can mend.** A host that may spend less than a lane, say `a`, cannot test an item that is stated above `1.05 a` seconds. Take two
callers that send the same bytes, one in a large unit and one truthful. Until an item has run, nothing tells them apart, and an item cannot be
stopped. So a host that serves the first starts the second's item too, which alone passes its budget. Keeping baselines off the host, as was
proposed, cannot help there, since the host may be idle. It would only widen the limit of a small, busy host to that of an idle one, and was not built.

**Tests.** `HostProbes.ALargeUnitIsTestedWithinTheBudget*`. `KnownBugOfProbes.ASoundCallerInALargeUnit*` is expected to fail.
