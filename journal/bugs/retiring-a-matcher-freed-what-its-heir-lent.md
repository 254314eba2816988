# Retiring a matcher freed what its heir lent

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** A matcher died while its standby and hosts were cut off. After `tariff retire` of the dead one, the fleet spent 1.28 of its cap.

**Cause.** The planner dropped the account, though the standby was lending that floor.

**Fix.** The floor goes to the account of a silent heir, and is stored there.

**Cost.** It stays stranded until that heir returns or is retired too.

**Test.** `LeaseRules.TheFloorOfARetiredMatcher*`.
