# Attempts at the last overspends

Five known overspends were left that take an operator's mistake or several faults. Each got one attempt, which was to add no mechanism to the leases and keep every fault test.
One held: [a tenant keeps to its share](bugs/a-tenant-passes-its-share-with-long-depths.md). The others were rough switches of a few lines, and are not in the product. All figures are simulated, one run each.

## A retired matcher that restarts

| attempt | the bug's test | what else |
| --- | --- | --- |
| The planner frees a retired floor only after an escrow's term. | still overspends | |
| No matcher takes a floor from an escrow. | keeps the cap | 7 of the 15 tests of `Heirs` and `InTheDark` fail. The switch also stopped heirs, so restarts alone may break fewer. |

The first was our own proposal, and it was wrong. The new process takes the escrow within the term, and then holds the floor for 15 minutes, however long the planner has waited.

No design can do better while both of two tests stand. The planner hears what it hears in `NoWillOfARetiredMatcher*`, where the matcher stays dead and its floor must be used.
The matcher and its hosts hear what they hear in `EveryRouterAndHostRestartsInTurnWithoutAPlanner`, where they must serve. So a retired matcher must stay stopped, as the runbook says.

## Two matchers under one name

The planner remembered the sessions that a name had when its process changed. Until each was listed again or had ended, it lowered no count for that name, and only renewed what the new process held.

That keeps the cap in the bug's test, and `dark_restarts` refuses the same 988 requests. The 95 fault tests that we ran also pass, and that nearly fooled us: a simulated host always
resumes its session, so those tests never lose one with its matcher. One rule's test fails, `NorOnTheWordOfASuccessor*`.

The cost shows when all routers of a capped fleet restart while three tenths of its hosts die. The share of the optimum falls from 0.87 to 0.52, and refusals rise from 4,490 to 5,508.
By the rule, that lasts until the floor ends. It is the price of every reboot of a machine that has a matcher and hosts, and the planner needs new state for it too.

## Hosts that the census missed

A replaced host that returns passes for a silent one only because it was dropped. If no host is ever dropped, that test passes, and three others of `Census` fail.
One counts 35 silent lanes where none can spend, so each crash would cost depth at every later cut.

A host's report could instead carry the last generation that it heard, and one that missed a generation would stand for none of the stored lanes. That needs a new field and a rule at three roles, and was not built.
The other two tested gaps need a write to the store before any host serves. We did not try that, since hosts must start while the store is down.

## The ten-second mean

An earlier attempt lowered every hard limit to 1.01. This one held baselines back only once a lane owed 55 ms of its allowance, under a cap, so that bursts could still use 1.046.

| | as it is | holding baselines back |
| --- | --- | --- |
| the worst ten seconds in the bug's test | 1.035 | 1.009 |
| refused there | 4,816 | 5,151 |
| tests that fail, of 17 on overload and cuts | 0 | 2 |

`DeepCut.ATinyBudget*` has a goodput of 0.963, and asks for 0.97. `Crowding.DepthRepays*` asks that baselines get 1.03 of the budget for five seconds, and they get 1.02.
The second is the promise about baselines itself, so one of the two promises must go before this can be mended.
