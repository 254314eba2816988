# `model rollback --wait` returns before gateways have the model (open)

**Found by** a model-run reading of the code, and confirmed in the simulator.

**How it shows.** Status calls the change in force while some gateway still holds the model from before. The model follows within seconds.

**Cause.** `--wait` goes by versions. The model travels apart from them, in the answers to gateways' observations.

**Fix.** None has been tried. Gateways could state their model in their reports, and `--wait` could wait for that unless the store lacks the model.

**Test.** `KnownBug.AModelsRollbackIsInForceOnlyOnceGatewaysHaveTheModel`.
