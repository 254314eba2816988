# A cut was judged by old demand

**Found by** an independent, model-run check of the fixes to learning.

**How it showed.** After a single request, a cut to 0.01 drew no warning, even 13 s into traffic of which it would refuse 78%.

**Cause.** A plan's demand is stored only with a new plan, which may take two minutes.

**Fix.** The read that precedes a change also brings the traffic that the gateways last reported. The warning goes by the higher of the two, region by region, so that
a lull hides nothing. Every cut of a fleet that is idle again warns, as in a new one. A first attempt asked for status beside the read: a second call, which a silent coordinator could delay.

**Cost.** A new field in the reply. With a coordinator of 0.2.0, only the plan counts.

**Tests.** `ShortfallTest.GoesByTrafficThatHasRisenSinceThePlan` and `ShortfallTest.IsGivenForEveryCutOfAFleetThatIsIdleAgain`.
