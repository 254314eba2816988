# The planner removed an emergency pin

**Found by** independent, model-run checks of the history and of teams.

**How it showed.** While the end of a pin was being staged, `tariff pin --wait` said that it was in force. The staged users kept their depth, and 20 s later the planner promoted the change and deleted the pin.

**Cause.** An edit aborted a rollout only if it altered the stable table, which was still pinned.

**Fix.** The request's kind decides. A pin aborts its product's rollout. So do an `unpin` and the disabling of a scorer, if the candidate would undo them.

**Tests.** `Commands.APinAbortsTheStagedEndOfThatPin`.
