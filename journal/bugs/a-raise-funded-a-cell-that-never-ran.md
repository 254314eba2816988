# A raise funded a cell that had never run

**Found by** an independent, model-run check of budgets behind partitions.

**How it showed.** A cell was listed and not started. The budget was lifted and put back. From then on no request got depth and up to 12% were
refused, since the cell counted as having missed the cut. A lost region did the same: 3.5 lanes were spent where 5.8 had been (simulated).

**Cause.** A raise to an undivided budget gave every pool the whole host budget, and nobody was there to confirm taking it back.

**Fix.** An operator's raise goes only to cells that have some allowance, in regions that are not lost. The others get theirs from the planner once
it hears them. That also covers the cells that have been unheard since a restore, which had a rule of their own. A cell that is dead in a live region
still gets the raise, since the version cannot tell it from one that runs.

**Tests.** `Reshaping.*WhenTheBudgetIsLiftedAndPutBack`.
