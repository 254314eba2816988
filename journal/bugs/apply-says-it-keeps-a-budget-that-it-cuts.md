# `apply` said that it kept a budget which it cut

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** It printed "keeps the budget of east at 8 lanes", and the file's share cut that to 3.

**Cause.** The note gave the stated lanes, not the tighter of both units.

**Fix.** It says that the file cuts the budget, and to what.

**Test.** `ChangeTest.AnApplyThatCutsABudgetInLanesDoesNotSayThatItKeepsIt`.
