# `model rollback --wait` returns before gateways have the model

**Found by** a model-run reading of the code, and confirmed in the simulator.

**How it shows.** Status calls the change in force while some gateway still holds the model from before. The model follows within seconds.

**Cause.** `--wait` goes by versions. The model travels apart from them, in the answers to gateways' observations.

**Fix.** Gateways report their model, and a freeze is in force in a region only once each has the version and the model. Such a gateway keeps that model, even if a
newer one was being stored as the freeze came. Later changes wait neither for a silent gateway nor for a model that no gateway has.

**Cost.** `--wait` for a rollback runs out while a gateway is silent, and names it. A gateway of 0.2.0 cannot say, and counts by its version.

**Tests.** `ModelRollback.*`, `StatusTest.OnlyAFreezeWaits*`, `WithoutQualities.AFrozenModel*`.
