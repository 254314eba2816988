# A host that was sent to rest stated a price in the millions

**Found by** the project's own runs of `scenarios/tenfold.toml`.

**How it showed.** The answers' mean price was in the millions, where nearly all were under 0.001.

**Cause.** A host's price rises with the cube of its backlog over its allowance. One that lost its allowance while it held a request divided by almost nothing.

**Fix.** The price that a host states stops at that of a backlog of a whole deadline. Its choices are unchanged. At a 500th of the scenario's size, the mean fell from 195,000 to 0.0008.

**Test.** `Knapsack.StatesASanePriceOnNoAllowance`.
