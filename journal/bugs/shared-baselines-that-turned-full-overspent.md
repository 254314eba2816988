# Shared baselines that turned full after short lists overspent

- **Found by** an independent, model-run check of the fixes to hosts. It was a known issue of 0.3.0.
- **How it showed.** Items were nearly free for 10 s, and then cost what the policy said. A host at 0.3 spent 1.3 to 1.7 of its budget in that second.
- **Cause.** One figure both packed a shared call and metered it. [To keep calls full](cheap-items-thinned-shared-baselines.md), that was the measured mean.
- **Fix.** The mean still packs the call, and times it against deadlines. An upper bound, `max_item_cost_us` or else `item_cost_us`, must also fit the room in the lane's window.
  That asks far less than the fix that was undone, which held the bound to `Headroom`'s longest call and left room for thirteen times as much.
- **A trap.** A full window makes such calls thin, and their fixed parts then keep it full. So optional work leaves room for a fair call of baselines, and baselines
  that overdraw the allowance wait for that room.
- **A policy that is a hundredfold too high** still refused 244 to 280 of 400 baselines, with calls of 15 ms: no window held the three that each call needed, at 300 ms each.
  A figure by which no baseline could be on time is a mistake, so the default bound of a baseline's stage is one deadline at most.
- **On a crowded machine** two of seven real runs still reached 1.09 and 1.13. A lane does not charge the time past a call's limit in which its process seemed paused, and that limit came from the mean.
  It is now the bound. This cause was inferred, not traced. Ten runs then gave 1.02 to 1.04.
- **Tests.** `SharedCalls.ManyFullBaselinesAfterOnlyShortOnes*`, `SharedCalls.KeepToTheBudgetAtAnyCost*`, `SharedCalls.KeepUpWithBaselines*`.
