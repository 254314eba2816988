# A reordered file voided all receipts, and "changed nothing"

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** After a formatter sorted `[scorers]`, `diff --check` passed, and `apply` made every receipt void.

**Cause.** Differences were found by path, while receipts depend on the order.

**Fix.** Another order of scorers or depths is a difference. Making receipts ignore the order would change the protocol.

**Test.** `ChangeTest.AnotherOrderOfScorersOrDepthsIsADifference`.
