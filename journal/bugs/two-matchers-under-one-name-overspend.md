# Two matchers under one name overspend (open)

The manual forbids this. **Found by** a review of the limits that it documents, and then shown on real processes, under a cap of 3 lanes, in one run each.

| the first matcher | spend |
| --- | --- |
| is cut off with its hosts | 1.30 of the cap on average, and 1.39 at most |
| stays linked, while coordinators restart or lose it for 3 s | 0.85 on average, and 1.07 at most |

**Cause.** The planner has one account for a name, and takes a process that answers to show that the others have ended. A coordinator that restarts gives the name to whichever comes first, so two coordinators can each pass on another process.

**Why it is open.** A matcher that is cut off with its hosts sends the planner exactly what one does that died with them: nothing. So the planner must count the floor in both cases, or in neither.
In both, each machine that reboots with a matcher and hosts would strand their floor for 15 minutes, and so would a region after a power cut. No command could free it, since the name is in use.
That trades an operator's mistake for an outage after an ordinary fault. [A trial](../last-overspends.md#two-matchers-under-one-name) bore that out.

The planner could tell the second case, from a process that speaks again after its successor has. It would still need an account for each process, since the successor's hosts keep its floor in escrow. That was not built either.

**Test,** expected to fail: `KnownBugOfNamesakes.*`.
