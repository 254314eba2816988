# After short lists, a full one overspent

- **Found by** an independent, model-run check of the rankers' interfaces.
- **How it showed.** After 5 s of lists of 2 items, an in-process ranker with costly calls got a whole stage as one call of 200 ms, and its host spent 1.16 times its budget.
- **Cause.** Such a ranker does not say how many items a call found, so the pace fell a hundredfold.
- **First fix.** Until a request's own call has been timed, its calls were sized by at least a fifth of the highest pace that the scorer had had, which halves in ten minutes, and where
  calls were not shared, by a fifth of the policy's figure.
- **What that left.** After only short lists, a host at 0.4 peaked at 1.10 to 1.31 in unit tests, if its estimates had fallen too or the policy's figure was too low. So did one with a gRPC ranker,
  whose scorer is taken to drop its items after some hundred short lists.
- **Fix.** A forecast under half of the policy's figure is suspect, whether the pace or the estimate made it so, and the request's calls are sized by that figure until one is timed. So a host is as
  safe as at its start. A gRPC ranker is trusted again once 16 calls have returned their items. Where the figure is over 3 ms an item, the first call has one item.
- **A second cause.** When lists turned full, the pace's jump also multiplied a call's fixed part, to 10 ms where it was 0.5. Calls then grew to match, up to 200 ms, and the host peaked at 1.16
  even with the fix above. A suspect pace now jumps alone.
- **Cost.** Where the policy overstates a scorer more than twofold, or a request is that much cheaper than it says: one more call for that scorer, or shared calls that are thinner by that factor.
  With a right policy, `costly_calls` stayed at 0.981 of the optimum and `accelerators` at 0.931 (simulated, one seed). An overstated one was not measured.
- **Undone in part.** That [refused baselines for good](cheap-items-thinned-shared-baselines.md), so those of shared calls are packed by what was measured again.
- **Not built.** A request's second call could prove that its list is long and its items truly cheap, which would end that cost. One stall would be a false proof.
- **Tests.** `HostProbes.ASpellOfShortLists*`, `HostProbes.AFullListKeepsToTheBudget*`
