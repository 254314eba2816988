# A verdict believed repeated outcomes and higher bids

- **Found by** a model-run reading of [this journal](../staged-changes.md), which admitted it.
- **Cause.** Gateways summed every report of an outcome, however absurd. A candidate that overstated its qualities outbid the other side, and only the worth that this bought was judged.
- **Fix.** Outcomes pass a memory of ids, and those over ten times the usual pass the learner's fence. Fencing all of them hid a change that zeroed 3% of its users' outcomes, as a model-run check found. A new measure, net worth, takes off lane time at the stable side's price, and has the limit of worth. At first a step waited to rule out a loss of it, and so never passed where only baselines were served.
- **Cost.** A gateway holds up to 100,000 ids for each staged product. Reports have one more measure, so a step waits while coordinators and gateways are of different releases. An outcome that is reported to two gateways still counts at both.
- **Test.** `OutcomeSieve.*`, `StepBook.WorthThatIsBought*`
