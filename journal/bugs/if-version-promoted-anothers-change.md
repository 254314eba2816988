# `--if-version` let another operator's change be promoted

**Found by** independent, model-run checks of the history and of teams.

**How it showed.** One operator reviewed a staged change at version N. Another aborted it and staged a deadline of 20 ms. `stage promote --all --if-version N` put that in force for all users.

**Cause.** A move always names its product, so the condition became that product's digest, which left the rollout out.

**Fix.** The digest covers a rollout that is under way. The condition is narrowed to a product only if the user has named one.

**Tests.** `Commands.AProductsConditionSeesAnotherStagedChange`.
