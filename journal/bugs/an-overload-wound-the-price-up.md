# An overload in which no depth fits wound a cell's price up

**Found by** an independent, model-run check of the store and budgets.

**How it showed.** Under a lasting overload on small allowances, status showed a cell price of 3e24.

**Cause.** The price drifts up while there is a backlog, and is kept within the range in which it decides something. Where no depth fits there is no such range.

**Fix.** Without a range, a swamped cell's price stays within 300 times the last that had one, or the first. The same bound on every cell
took a sparsely used fleet's share of the optimum after a deep cut from 0.955 to 0.950.

**Test.** `PriceLoop.AnOverloadInWhichNoDepthFits*`.
