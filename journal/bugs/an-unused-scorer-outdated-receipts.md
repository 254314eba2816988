# An unused scorer outdated every receipt

**Found by** an independent, model-run check of clients and learning.

**How it showed.** After the policy gained a scorer that no depth uses, or listed its scorers in another order, all receipts that were out were rejected with "the policy's depths have changed".

**Cause.** A receipt carried the catalog's layout, which covers the position of every scorer.

**Fix.** A receipt also names the layout of a catalog of only the scorers that depths use, in the order of their first use. Gateways that remember earlier catalogs would have lost them in a restart.
A receipt of an earlier release holds for as long as it did before.

**A first version** put that layout in place of the catalog's. A gateway of 0.4.0 then rejected an upgraded one's receipts, unless the policy listed just those scorers in that order. We took that for rare.
An independent, model-run check of upgrades had 50 of 50 rejected, and a review found that even the demo's policy is such a one.

**Cost.** Under such a policy a receipt is 10 bytes longer. With an estimate, it grows by 3 more and one for each scorer.

**Tests.** `Receipt.OutlivesAnUnusedScorerAndANewOrderOfScorers`, `Receipt.HoldsForAGateway*`, `test_a_gateway_of_the_last_release_takes*`, `OneGateway.AnUnusedScorerOutdatesNoReceipt`.
