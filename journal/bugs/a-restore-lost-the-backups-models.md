# A restore deleted the backup's models, or served another of the same number

**Found by** an independent, model-run check of the history of changes, in 3 runs of 3 each.

**How it showed.** After a restore `model rollback 1` found no such model. In another case the fleet was "frozen at model 1", and served a later model that also had that number.

**Cause.** The model in force was stored again under the fleet's high number, and each write deleted all that were far below it. Models were compared by number alone.

**Fix.** Old models go by count. Each model has a digest, which gateways state too. A freeze means the stored model, which is published again if the one in force differs. If the fleet is not frozen, its model gets a number of its own.

**Cost.** Eight bytes in a model.

**Test.** `LostModels.ARestoredFreeze*`, `LostModels.ThoseOfABackup*`.
