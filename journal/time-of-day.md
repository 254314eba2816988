# Whose time of day begins and ends a cap

**The problem.** An independent, model-run check gave one process a wrong wall clock. An operator's or one coordinator's was enough to delete a cap for good, and the fleet then spent 2.3 times that cap.

**The choice.** Coordinators tell each other their clocks. A cap begins once half of all clocks have reached its start, and ends once a majority have passed its end. A length counts from the latest time that
the vote could give, so an unknown clock can lengthen a cap and never shorten it.

The hard case is a rolling restart of three coordinators: one is down, and the other two disagree. So a reading keeps its vote after its coordinator has stopped. It runs on by the steady clock, and is passed to
those that start later. Only if all restart, one stays down and another is wrong does a cap begin or end late, until the third is heard.

A colleague of an earlier release states no clock, and is left out of the count. At first it was not, and the first coordinator of three to be upgraded never began a cap.

**What lost.** None of these was built.

| option | why not |
| --- | --- |
| Begin when half of the clocks that are *heard* say so. | In that restart, the fast clock alone begins a cap that was sized for the night. |
| End only when a majority is heard to say so. | Of two coordinators, one that is down would keep every cap for good. |
| Each node times caps by its own clock. | One version would have two budgets. |
| Refuse to plan with a clock that differs. | A wrong clock would then cost a planner, and prices need no time of day. |

If most coordinators' clocks are wrong, nothing in the fleet can tell.
