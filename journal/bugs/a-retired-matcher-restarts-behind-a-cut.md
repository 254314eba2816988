# A retired matcher restarts behind a cut (open)

**Found by** an independent, model-run check of retirements, on real processes.

**How it showed.** A matcher was cut off with its hosts, died, and was retired. It then started again under its name, still behind the cut. The fleet spent 1.33 of its cap until the cut healed, and status showed nothing stranded.
It spent 0.93 if the matcher stayed dead, or had not been retired. The restart must come within 5 s of the death, or while the hosts lodge with a standby that is cut off too (1.34).

**Cause.** Hosts hand a new process the escrow of the old one, so that a restart needs no planner. Nobody behind the cut can hear of the retirement.

**No fix holds.** We thought that waiting out the escrows before freeing a retired floor would close the first way. [It does not](../last-overspends.md#a-retired-matcher-that-restarts).

**Test,** expected to fail: `KnownBugOfHeirs.ARetiredMatcherThatRestarts*`, for the first way.
