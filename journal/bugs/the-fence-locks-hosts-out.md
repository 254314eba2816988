# The fence locks hosts out (open)

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** Hosts were cut off for 12 s, and all coordinators died 9 s into that. Every request was refused after the cut had healed. So it was if the standby had been cut off, and the working matcher died later. Release 0.4.0 serves in both.

**Cause.** A host takes no work from a matcher that lost the coordinators over 7 s before or after it did. The earlier of the two may have been replaced and dropped from the census, and nobody would then make up for a cut that they miss.

**Why it is open.** The same hosts and matcher see the same if the coordinators are only cut off, have replaced them, and make a cut. So removing the fence brings back [that overspend](silent-hosts-were-forgotten-at-a-cut.md).

**A design that was not built.** The census would keep a node while any of the other kind that fell silent later is silent. It would store the version of each drop first, and drop only once the matchers in reach have that version.
A pair could then work whenever its newest version shows no drop since the earlier of them was last heard. This needs new fields in the state and in beats.

**Test,** expected to fail: `KnownBugOfLostMatchers.HostsThatWereCutOff*`.
