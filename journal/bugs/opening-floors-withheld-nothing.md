# Opening floors withheld nothing

**Found by** an independent, model-run check of clients' records, on real processes.

**How it showed.** A region had long been cut off. The planner died, a first cap was set, and the store was lost before another planner was elected. The fleet spent 1.17 of the cap.

**Cause.** The matchers that were heard shared the whole cap as their opening floors, and only a planner's grant told them to withhold any.

**Fix.** The change that opens a cap works out from the census what silent hosts can spend, and stores that as stranded. Each matcher withholds that part of its opening floor, but not from its baselines.

**Cost.** Depth, until the first grant.

**Test.** `UnconfirmedCut.IsMadeUpForThoughNoPlannerOutlivesIt`.
