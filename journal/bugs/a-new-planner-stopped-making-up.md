# A new planner stopped making up for a missed cut

**Found by** an independent, model-run check of upgrades and budgets, on real processes.

**How it showed.** A region had missed a cut, and the planner restarted. A second took 1.06 to 1.16 of the budget after 10 of 12 restarts.

**Cause.** There were three. The planner granted after 1 s, but called a matcher silent only after 1.2 s. It then counted that matcher's floor, though its lease might still run. And its first grant to each matcher, a renewal, always withheld nothing.

**Fix.** A matcher that it has yet to hear counts as silent at once, for its floor and as much of a lease as fits beside the live matchers'. A grant lifts no ceiling if its matcher has taken none lately, or while an earlier planner's lease may run at one that is unheard. Baselines may pass such a ceiling.
We first counted a whole lease, and held baselines to the kept ceiling. The first cost two tests of restores a tenth of their depth, and the second refused 281 requests at a first cap.
Letting no renewal lift a ceiling needs no new field, but a planner that can only renew must still follow growing baselines.

**Cost.** Depth returns up to 6 s late after a takeover. Matchers of 0.6.0 ignore the new field.

**Tests.** `UnconfirmedCut.IsMadeUpForAtEveryMoment*`: the others' allowance rose from 1.70 to 2.44 lanes before.
