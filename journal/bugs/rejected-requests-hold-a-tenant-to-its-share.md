# Rejected requests hold a tenant to its share (open)

**Found by** an independent, model-run check of shares.

**How it showed.** Others sent 120 requests a second that the ranker rejected at once, and took 0.04 of the cell. A tenant with a share of 0.1 was
held to 0.12, and 399 of its 576 requests were refused.

**Cause.** Not traced. The others seem to be counted by their forecasts, and not by the lane time that they took.

**Fix.** None tried.

**Tests.** None yet.
