# Status showed overspend just after a cut

**Found by** the project's own runs.

**How it showed.** For three seconds after a cut, the share used was far over 105%.

**Cause.** Spend is a mean of two seconds, and was divided by the new budget.

**Fix.** While that mean may predate the change, a share over 100% shows as `?`.

**Test.** `StatusTest.WhatWasSpentBeforeACutIsNotShownAsOverspend`.
