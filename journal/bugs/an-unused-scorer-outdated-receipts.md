# An unused scorer outdated every receipt

**Found by** an independent, model-run check of clients and learning.

**How it showed.** After the policy gained a scorer that no depth uses, or listed its scorers in another order, all receipts that were out were rejected with "the policy's depths have changed".

**Cause.** A receipt carried the catalog's layout, which covers the position of every scorer.

**Fix.** A receipt follows a catalog of only the scorers that depths use, in the order of their first use. Gateways that remember earlier catalogs would have lost them in a restart.
A receipt of an earlier release holds for as long as it did before.

**Cost.** During an upgrade, a gateway of the earlier release rejects an upgraded one's receipts, unless the policy lists just those scorers in that order.

**Tests.** `Receipt.OutlivesAnUnusedScorerAndANewOrderOfScorers`, `OneGateway.AnUnusedScorerOutdatesNoReceipt`.
