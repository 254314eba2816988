# Costs in a larger unit were refused for good

**Found by** three independent, model-run checks.

**How it showed.** With every stated cost at 100 times the truth, an idle fleet refused all requests, though costs need only be in proportion.

**Cause.** No baseline seemed to fit, so none ran, and no host learned the unit.

**Fix.** A gateway brings each source's costs into the policy's unit, and what still seems too dear goes on trial.

**Tests.** `Statements.ComeToTheTruthInAnyUnitAndKeepTheirProportions`, `AnyLanes.CallersCostsOnAnyScaleCostNobodyAnswersOrDepth`.
