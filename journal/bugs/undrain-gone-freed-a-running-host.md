# `undrain --gone` ended the drain of a running host

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** A job ran the command over and over. Within half a second of a restart of the host's matcher, or of all coordinators, it ended the drain, and the host answered again.
- **Cause.** The command took one status for proof, if that heard any matcher of the region. A host is in no report while it changes matcher. A new coordinator also knows nothing of the hosts of a matcher that it has not heard.
- **Fix.** A host has left only if no status lists it for 8 s, and each of those hears all the matchers that the census counts in its region. The command names the regions that it has left alone.
- **Not chosen.** Coordinators could keep a restarted matcher's hosts for a while. That would not help a coordinator that has just started.
- **Cost.** The command takes 8 s if it has a drain to end. Beside a dead matcher it ends none, until that is replaced or retired.
- **Test.** `FormedFleet.AHostThatIsInNoReport*`, `FormedFleet.NoHostIsGoneWhile*`
