# A dearer product could outbid a holdout

- **Found by** a model-run reading of the code.
- **How it showed.** The held-out users would get less than their depth, and the lift would be measured against that.
- **Cause.** A holdout only bid a hundred times its own product's mean value.
- **Fix.** Matchers force its depth as they do a trial's, within budgets, shares and deadlines.
- **Cost.** A holdout takes its lane time at any price, and its answers state a price of 0.
- **Test.** `Arms.AHoldoutsDepthIsForced*`
