# A freeze at a model that the store lacks was ignored

**Found by** a model-run reading of the code.

**How it showed.** A file or a rollback could name such a model. It was acknowledged, learning stopped, and the fleet kept another model.

**Cause.** Only `tariff model` looked the number up.

**Fix.** The coordinator looks it up for every change. If a restore leaves the policy frozen at a missing model, status says so.

**Test.** `LostModels.AFreezeAtAModelThatTheStoreLacksIsRejected`, `LostModels.StatusSaysThatTheFrozenModelIsGone`.
