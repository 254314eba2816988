# One wrong clock ended a cap

**Found by** an independent, model-run check of wrong clocks.

**How it showed.** `cap set --for 45m` from a clock that was an hour slow said that it was in force, and a second later the cap was gone: 6.2 to 6.9 lanes under a cap of 3. A standby coordinator
whose clock was two hours fast deleted two caps in a rolling restart. Any change, a team's too, began waiting caps by one clock.

**Cause.** The command turned a length into an end by its own clock, and the planner believed one reading of its own.

**Fix.** Caps go by [a vote of the coordinators' clocks](../time-of-day.md). `--for` travels as a length. A change begins only the caps that it states.

**Tests.** `WallClocks.*`, `OneWrongClock.*`, `FleetClockTest.*`.
