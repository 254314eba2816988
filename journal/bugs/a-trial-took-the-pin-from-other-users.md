# A trial took the pin from other users

- **Found by** an independent, model-run check of a fleet that teams share. Beside a far dearer product, the share at the pinned depth fell from 100% to none, and no user of the trial got its depth. A trial also ended shadow mode.
- **Cause.** A pin that only one side had, a trial and a holdout were all bids of a hundred times the product's own mean value, which another product could exceed.
- **Fix.** Matchers and hosts force those depths as they do any pin (`economy/forced_depth.h`). The bids stay, to tell the planner of the demand.
- **Cost.** Those requests are not routed to warm hosts.
- **Test.** `ModelTrial.NeitherItsDepthNor*`, `Arms.AHoldoutsBid*`
