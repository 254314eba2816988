# One estimate ended everybody's depth

- **Found by** an independent, model-run check under odd inputs.
- **How it showed.** Under a policy without qualities, one request whose estimate named only the baseline left 0 of 400 other requests with any
  depth, for 90 s.
- **Cause.** A depth that was left out counted as a gain of 0 in the mean that requests without an estimate borrow. That mean had no least count and
  no fence.
- **Fix.** A depth counts only where it is offered. Fewer than eight estimates lend only their unit. Estimates are binned by size, so that those over
  about 128 times the usual are left out whenever they came. A least count alone was tried first: a guess then competed with a few real estimates in
  another unit. Gateways now send how many estimates their sums stand for, and a planner passes over the sums of one that does not.
- **Test.** `MeanOfEstimates.*`
