# A what-if study tried new hardware only in the first region

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** With the quiet region written first, the advice was to buy the oldest class. In the other order it was the newest.
- **Cause.** The region was chosen by the class's price, and a class has none where it has no hosts.
- **Fix.** A class is also tried in each region that lacks it, and the best trial counts. That costs one more simulation for each such pair.
- **Test.** `WhatIf.AClassIsTriedInEachRegionThatLacksIt`
