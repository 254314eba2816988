# An old file removed a serving region, and its cap

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A file from before `west` was added applied with exit 0. West's gateway then refused all its callers. `policy rollback N`, to the version that had west's cap and a drain, brought west back with neither.

**Cause.** The forecast looked only at the regions that remained, and took hosts of a removed class to serve. A cap went with its region unasked. A rollback to a version drops that version's overrides in favour of today's, and today had none for west.

**Fix.** Removing a region that has callers, or the region or class of a host that works, needs `--force` or `--exact`. Removing a cap's region counts as a raise. A region, class or product that a rollback brings back has its own overrides.

**Tests.** `OldFiles.*`, `Commands.ARegionsCapGoesOnlyIfAskedAndReturnsWithIt`.
