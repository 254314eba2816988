# A share of no hosts passed in a policy with cells

**Found by** a model's reading of the code.

**How it showed.** In a policy with cells, a region without a cell or expected hosts could be given a share. Its cap was 0 lanes, so any hosts that ran there served nothing.

**Cause.** The check for an empty budget skipped every policy with cells, so that a region could keep its share after its last cell had gone.
A change was also never checked if any budget was already empty.

**Fix.** A change is rejected for each budget that it empties, unless it only removes that region's last cell.

**Cost.** None.

**Test.** `ChangeTest.ARegionWithoutCellsOrExpectedHostsCannotBeCappedAtAShare`.
