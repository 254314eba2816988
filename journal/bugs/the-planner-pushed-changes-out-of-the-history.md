# The planner's entries pushed operators' changes out of the history

**Found by** an independent, model-run check of the history.

**How it showed.** After 140 timed caps had ended, the first of 141 operators' changes could not be rolled back to. The manual promises 256.

**Cause.** The store kept 256 entries, whoever had made them.

**Fix.** Each version says how many of the planner's entries lie among the last 256 operators' changes, and the store keeps that many more, up to 2,048.

**Tests.** `Commands.ThePlannersEntries*`, `Upkeep.KeepsThePlannersEntriesBesides`.
