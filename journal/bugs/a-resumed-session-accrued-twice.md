# A resumed session accrued twice

**Found by** reading the code, and by new seeds of `RandomSplits`.

**How it showed.** In the simulator, hosts that restarted just after a burst took their region to 1.16 of its cap in one second.

**Cause.** A host may run 0.4 s ahead of its allowance. Its next process took over the same part, and began to accrue it after 0.12 s.

**Fix.** A host saves the end of any sublease that is longer than 0.12 s. Its next process accrues nothing until then, or for 0.4 s at most.

**Cost.** After such a sublease, it serves up to 0.28 s later.

**Tried first.** Always waiting 0.4 s failed two tests of `Restart.*`. Five restarts of both hosts of a region, at 40 requests a second, refused 46 requests where they had refused none.

**Tests.** `Heirs.HostsThatResume*`, and seed 101087 of `*NoHeirLends*`.
