# A late coordinator's refill replaced a change that the store had acknowledged since

**Found by** an independent, model-run check of the store.

**How it showed.** The store and two of three coordinators came back from older disks while the third was frozen. A budget cut was acknowledged as version 3.
The third returned with version 33, refilled the store, and the cut was gone without a word.

**Cause.** A higher number was taken for a later state, though the two histories had forked.

**Fix.** Before a refill, the coordinator looks for the receipt of the store's last change in its own version. If it is not there, the store's policy is the later
one. That is stored again above both numbers, as in a restore, and the history says that the other's changes are lost. Those were on no disk any more.
A version keeps 64 receipts, and a restore drops some, so beyond those the two changes' times decide. They come from operators' clocks.

A check of this fix found that an idle `apply` after the change hid it, if the lost version was itself a refill. The receipts are now read back to the last real change.
A refill also keeps the time of the change before it, for when those receipts are forgotten.

**Test.** `Lineage.AnApplyThatMakesNoDifferenceDoesNotHide*`, `Lineage.ARefillThatHasForgotten*`, and `ForkedStoreThatLost.*`, which also checks that a store with no change of its own is still refilled.
