# The planner's own steps could wait for ever

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** While a team's job applied its file 24 times at once over a far store, no cap ended and no harmful staged change was rolled back. And a planner that had restarted where it heard no router never began a timed cap,
though routers got operators' changes from its colleague.

**Cause.** The planner made a change only while no operator's was queued. It also waited without limit for a first report, so as not to fork the history.

**Fix.** The planner's change goes next in the queue. It is judged by the caps as they are when it is stored, so it cannot lose a conflict. The colleague of a deaf planner [holds the cap without a version](../caps-without-a-store.md).

**A wrong guess.** We first let the deaf planner begin the cap. It could then grant no lease, and every request was refused.

**Tests.** `WallClocks.AQueueOfChanges*`, `OverdueCap.*`, `Commands.ThePlannerDoesNotEnd*`.
