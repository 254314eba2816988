# An edit of the cells ended a drain

**Found by** an independent, model-run check of the history.

**How it showed.** After the cells were replaced by `hosts`, status still showed a cell as drained, and its hosts gave half of all answers. A host whose number was taken out of its cell lost its drain, and could not be drained again.

**Cause.** Hosts serve whether or not a cell lists them, but a drain was valid, and reached a cell's hosts, only by that list.

**Fix.** Any host of a known region and class can be drained. A host that leaves a drained cell stays drained by name. So that such names do not gather, the planner ends the drain of a number or label
that the policy's cells no longer list, once it has been gone for five minutes.

**Cost.** `policy validate` no longer catches a mistyped number or label in `drained`. `diff` and `apply` still do.

**Tests.** `Commands.NoEditOfTheCells*`, `FormedFleet.TheDrainOfANumberOrALabel*`.
