# The calls after an overrun overspent too

- **Found by** an independent, model-run check of the upper bound, and then by a property test.
- **How it showed.** Shared baselines that followed short lists, and cost three times the policy's figure, took a host at 0.3 to 1.4 to 1.7 of its budget. So did every request of a kind that was 110 times dearer than it said.
- **Cause.** Those calls had room for the policy's figure and no more. And one slow call did little to shorten the next.
- **Fix.** [A bound from the last call, and room for the worst case](../overruns.md#calls-that-had-been-warned-of).
- **What stays.** [The first slow call](overrun-passes-the-hard-limit.md), where baselines leave it no room.
- **Tests.** `WorstCases.OnlyTheFirstCall*`, `WorstCases.SharedBaselines*`, `WorstCases.AKindOfRequest*`.
