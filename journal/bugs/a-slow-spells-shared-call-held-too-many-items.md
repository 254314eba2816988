# A shared call in a slow spell held too many items

- **Found by** `WorstCases.OnlyTheFirstCallOfASlowSpell*`, after a change of timing.
- **How it showed.** The fourteenth call of a slow spell took a simulated host to 1.09 of its budget.
- **Cause.** A spell bounds each item, but that bound reached the call as a time, by the queue's mean forecast. Requests with lower forecasts then filled it with more items.
- **Fix.** The permit also states the number of items.
- **What is left.** Of 4,000 random spells, three reach 1.050 to 1.053, all at allowances under 0.14.
- **Test.** `WorstCases.ASlowSpellBoundsTheItemsOfASharedCall*`.
