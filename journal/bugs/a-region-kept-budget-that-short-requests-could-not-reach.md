# A region kept budget that short requests could not reach

**Found by** an independent, model-run check of the budgets on real processes.

**How it showed.** Callers gave 100 ms of the policy's 180, in regions 90 ms apart. The busy one refused 36% while the quiet one bought depth.

**Cause.** Reserves took reach from the policy's deadline. They ignored `max_abroad_share` too.

**Fix.** Reserves go by each segment's time left, and by that share. Where baselines do not fit, the division goes by the time that nine in ten requests have.

**Test.** `Reserves.CoverAllOfARegionsBaselinesIfThoseCannotGoAbroad`.
