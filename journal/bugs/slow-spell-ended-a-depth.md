# A slow spell ended a depth for good

**Found by** three independent, model-run checks.

**How it showed.** After a scorer was 3 to 5 times slower for a few seconds, idle hosts never ran it again.

**Cause.** A measured figure lapsed only above 8 times the policy's. Below that, a depth that no longer fitted was never run, and so never measured.

**Fix.** Any figure that is unconfirmed for 5 s is in doubt: work is chosen by the policy's figure if that is lower, and the first call is believed
at once. Calls are still sized and metered by the measured figure, since forgetting it would spend the room kept for overruns. A scorer that has not
run for 15 s is tried on an idle host even if the policy's own figure rules it out. A scorer that really is too slow costs a host one wasted attempt
in 5 s.

**Tests.** `Forecasts.AScorerIsUsedAgainAfterASlowSpell`, `Forecasts.AScorerThatThePolicyOverstatesIsTried`.
