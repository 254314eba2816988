# An operator's clock began waiting caps

**Found by** an independent, model-run check, which read every use of the time of day.

**How it showed.** In a simulation, a change of the budget from a machine whose clock was six hours ahead began a cap that was due in five.
From a clock that was behind, a cap whose end had already passed was acknowledged.

**Cause.** Each change carries its sender's time for the history. Caps took that for the present.

**Fix.** The coordinator puts its own time in its place. The planner's clock is still believed alone, which is a known issue: a second opinion needs
coordinators to tell each other their times. `--for` still counts from the sender's clock.

**Tests.** `WallClocks.*` and `KnownBugOfWallClocks.*`.
