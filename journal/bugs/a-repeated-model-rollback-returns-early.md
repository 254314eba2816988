# A repeated model rollback returns early (open)

**Found by** an independent, model-run check of the fixes to learning.

**How it showed.** `model rollback --wait` exited 0 while a gateway had the old model: when it was repeated, when another change landed meanwhile,
and when the gateway went silent between taking up a model and reporting it.

**Cause.** The wait holds only while the last change's summary names the frozen model.

**Fix.** A fix was begun and not finished: the command itself would wait until no gateway is a laggard.

**Tests.** None yet.
