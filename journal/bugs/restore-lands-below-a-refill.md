# A restore landed below the fleet's version

**Found by** an independent, model-run check of the store.

**How it showed.** After a restore, a refill and another restore within 17 minutes, the restored version was below the fleet's. Running
coordinators undid it, and restarted ones gave one number to two changes.

**Cause.** A restore took its number from the clock in milliseconds, and a refill adds 2^20, which outran that clock.

**Fix.** The clock in microseconds, which passes a refill in about a second. Such numbers have 16 digits, and still fit a double exactly.

**Test.** `Restore.LandsAboveARefillThatFollowedAnEarlierRestore`.
