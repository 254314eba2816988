# A change of watts lifted a cap

**Found by** an independent, model-run check of upgrades and budgets, on real processes.

**How it showed.** Under a cap of 0.3 of the fleet's power, a file of before the watts was applied with no flag. The command said that it kept the cap, and the fleet went from 0.38 to 1.01 kW.

**Cause.** The old cap was compared with the new one in the new unit, where both were 0.3. Lowering a class's watts under an amount in kilowatts passed likewise, and so did adding watts under a share of lanes.

**Fix.** When watts change, each cap is turned into the lanes of each class that it allows, before and after. If any rises, the change needs `--if-version` or `--exact`, like any raise. Waiting caps count too.
Keeping the cap at an amount that no class could pass was rejected: beside cards of 400 W and processors of 10 W, that is a fortyfold cut.

**Cost.** Adding unlike watts under a cap that is a share now needs a flag. `test_a_cap_counts_kilowatts*` did that without one, and now expects the refusal first.

**Tests.** `WattsTest.NoChangeOfWatts*` and `WattsTest.NorDoLowerOnes*`.
