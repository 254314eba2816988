# An undrained region stayed without allowance in a busy fleet

**Found by** a model-run review that ran the fault tests on other seeds.

**How it showed.** Nine seconds after its drain ended, a region still had 0.2 of 3 lanes. Nothing was refused, but the loss of the other region would have left it helpless.

**Cause.** Once baselines took 0.7 of the budget, a region's reserve was whatever it had. This fleet's load was about 0.7, so chance decided.

**Fix.** The least reserve now falls gradually between loads of 0.7 and 0.9.

**Test.** `AbleHosts.AnUndrainedRegionGetsItsPartBack*`.
