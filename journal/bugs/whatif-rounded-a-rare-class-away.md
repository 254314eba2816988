# `whatif` rounded a rare class away

**Found by** an independent, model-run check of keys, moves and the ledger.

**How it showed.** With 14 gen3 hosts among 3,000, `--hosts gen3:10` added no lanes. With 16 it added twice too many.

**Cause.** The factor was applied after the fleet had been scaled down and rounded.

**Fix.** The hosts to add or remove are worked out before rounding.

**Tests.** `WhatIf.MoreOfARareClass*`.
