# Usage counted bids as worth

- **Found by** an independent, model-run check of a fleet that teams share. With a trial on a tenth of users, worth read up to 16 times the truth.
- **Cause.** An experiment overwrote the value and gains that the sums read.
- **Fix.** It first keeps each depth's true worth beside them, and both sums read that.
- **Cost.** Four bytes a depth in each steered request.
- **Test.** `Arms.AHoldoutsBid*`
