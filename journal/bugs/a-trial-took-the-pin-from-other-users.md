# A trial took the pin from other users

- **Found by** an independent, model-run check of a fleet that teams share. Beside a far dearer product, the share at the pinned depth fell from 100% to none, and no user of the trial got its depth. A trial also ended shadow mode.
- **Cause.** A trial, and a pin that only one side had, were bids of a hundred times the product's own mean value, which another product could exceed.
- **Fix.** Matchers and hosts force those depths as they do any pin (`economy/forced_depth.h`). The bids stay, to tell the planner of the demand. A model-run check of the first version found two faults. A request without the time for a trial's depth got only the baseline, and now goes to the market. One that was cut short could get a depth that its estimate left out.
- **Then** another such check found that the shadow's choice was always the pinned depth during a trial: 93 of 93 answers. The matcher judged by gains that the pin had replaced, and our test asked only that a choice was stated.
  In shadow mode, the gateway now sends the original gains too (`ModelTrial.TheOthersShadow*`). The matcher copies such a request once.
- **Not kept.** Forcing holdouts too. In one real run, a cheap product's holdout of 30% then took nearly all depth from a product worth 1,000 times more, and only 4% of it got its own. A holdout still bids.
- **Cost.** Those requests are not routed to warm hosts.
- **Test.** `ModelTrial.NeitherItsDepthNor*`, `ModelTrial.WithoutTheTime*`, `ArmsAtAHost.ATrialsUser*`
