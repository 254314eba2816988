# Exploring ended before a fit had won

**Found by** a model-run rerun of a case script, which on real processes learned no model within 50 s in 4 of 24 runs.

**How it showed.** A depth gained 0.3 under noise of 0.1, and the policy said 0.1. In 16 of 60 simulated fleets that stayed so.

**Cause.** Exploring ended at 30 outcomes a depth. A fit must win by two standard errors on the quarter of them that is held out, which is often too few, and no more came until the window had turned over.

**Fix.** While there is no learned gain and a fit leads by one standard error, up to four times as many outcomes are explored. That leaves 1 of the 60 by chance, and 1 of 24 real runs.

**Cost.** Fleets whose policy is right explored for 15% more rounds.

**Tests.** `Exploring.*`.
