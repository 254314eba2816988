# A stage that takes several calls was costed as one

- **Found by** an independent, model-run check of the clients and connectors.
- **How it showed.** With calls of 16 items at most and 3 ms each, a step of 48 ms was planned as 13. At half load 6 of 320 requests got their depth. In overload, a third of the budget went to
  requests that were then refused.
- **Cause.** Plans counted a share of one call for each stage, though a stage is cut at `batch_items`.
- **Fix.** A host's plans and explanations count each call that a stage fills, in full, and a share of its last. A matcher counts one call a stage, so the host tells it the cost of all the calls of
  the scorer's smallest stage. That is right for the baseline, and only the host decides on depth.
- **Rejected.** Telling the matcher a slower pace. That scales with a request's own item costs, which its number of calls does not.
- **Result.** On real processes 83 of 320 got their depth. In overload 910 of 1,200 were answered, against 661, and no lane time went to refused requests.
- **Cost.** None where every stage fits a call. Calls that are cut for their length, at a sixth of the deadline or more, are still not counted.
- **Test.** `SharedCalls.AStageIsCostedWithEveryCallThatItFills`
