# Rejected requests hold a tenant to its share

**Found by** an independent, model-run check of shares.

**How it showed.** Others sent 120 requests a second that the ranker rejected at once, and took 0.04 of the cell. A tenant with a share of 0.1 was
held to 0.12, and 399 of its 576 requests were refused.

**Cause.** A tenant's forecasts were replaced by the lane time that hosts measured, but what the others took stayed as forecast, depth included.

**Fix.** Where the policy has shares, the matcher gives all other work one nameless tenant, so hosts state its lane time too. The same tenant then
took 0.50 of the cell, and none of its requests was refused.

**Cost.** Where there are shares, some bytes more in each reply of a host, and one small message for each cancelled request.

**Tests.** `Shares.HoldNothingBackForOthersRequestsThatNeverRun`.
