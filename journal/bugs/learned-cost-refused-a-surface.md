# A learned cost refused a whole surface

**Found by** an independent, model-run stress check.

**How it showed.** When one surface grew dearer, another that had not changed was refused for as long as the run lasted.

**Cause.** The learned model holds ratios between surfaces, and hosts hold the level, so the unchanged surface seemed to grow too. Refused requests
give no samples, so the model was never beaten.

**Fix.** Such requests go on trial. Each that is answered earns two more, so the surface is served, and its samples reach the learner.

**Tests.** `AnyLanes.ASurfaceThatIsWronglyThoughtTooDearIsServed`.
