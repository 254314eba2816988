# A refilled store lacked the model in force

**Found by** independent, model-run checks of the store and of learning under stress.

**How it showed.** `model list` was empty after a refill, and `model freeze` then froze the fleet at no model.

**Cause.** The planner compared the model with its own copy of what the store had held. A planner that had restarted would also have stored an
empty model over the one that its colleagues had.

**Fix.** The copy is dropped whenever the store was out of reach or behind, or the version has jumped. A planner that hears of a newer model asks
its colleagues for it first. Coordinators list no models while the store lacks the one in force, so the command tries again.

**Test.** `LostModels.TheModelInForceIsStoredAgain`, `LostModels.ARestartedPlannerGetsTheModelFromAColleague`.
