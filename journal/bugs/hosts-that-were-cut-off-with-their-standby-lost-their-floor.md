# Hosts that are cut off with their standby can lose their floor (open)

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** The standby, all hosts and the gateway lost the working matcher and the coordinators. In 6 of 27 cuts, over half of the requests were still refused 15 s later. The simulator shows it too.

**Cause.** It was not traced. The spend looks as if some hosts' wills, which last 2 s, end before the standby takes lodgers. No fix was tried.

**Test,** expected to fail: `KnownBugOfHeirs.*`.
