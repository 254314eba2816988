# An unreleased version kept floors from moving

**Found by** an independent, model-run check of upgrades and budgets, on real processes.

**How it showed.** Two of three folders were full, so a change was stored and never released. The working matcher restarted, and its hosts served at the standby. Once the coordinators had restarted, every request was refused until the disks had room.

**Cause.** A floor above that of the last released version ends with its lease, since a refill could lose it. Without the store, a floor is instead granted from the stored ones that their matchers cannot use. That grant was still cut to the released figure, which was 0.

**Fix.** After 3 s, a floor is granted from the released floors in the same way. The lender then gets under half of its own, by which the next planner knows.

**Cost.** None is known. Without a planner such a floor still ends after 15 minutes.

**Tests.** `UnreleasedFloors.*` refused 4,196 requests before.
