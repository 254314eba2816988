# A small quota stopped all changes for good

**Found by** an independent, model-run check of the store.

**How it showed.** With `--quota-mb 8` and 600 cells nothing was stored after 134 changes, and `store status` was silent.

**Cause.** The history was trimmed only by count.

**Fix.** It is also trimmed to half of the quota, which the default never reaches. `store status` tells of a full quota.

**Tests.** `Upkeep.ShortensAHistoryThatWouldFillTheQuota`.
