# A cut is judged by old demand (open)

**Found by** an independent, model-run check of the fixes to learning.

**How it showed.** After a single request, a cut to 0.01 drew no warning, even 13 s into traffic of which it would refuse 78%.

**Cause.** A plan's demand is stored only with a new plan, which may take two minutes.

**Fix.** A fix was begun and not finished: the command would also read the present traffic from status.

**Tests.** None yet.
