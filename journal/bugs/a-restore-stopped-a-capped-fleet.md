# A restore of the current version stopped a capped fleet for 6 s

**Found by** the developers, and traced by an independent, model-run check of leases.

**How it showed.** Under a cap, `tariff policy restore` could stop a region, and locked out processes that started after it.

**Cause.** Every restore named a new planner, which had to outwait the former leases, and put all floors in doubt.

**Fix.** A restore keeps the planner and the floors if the store is not behind and no other history is known. It is then an ordinary change.

**Cost.** None.

**Test.** `Restores.OfTheCurrentVersion*`.
