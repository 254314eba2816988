# A change was said to be in force beside matchers that held a lost version

**Found by** an independent, model-run check on real processes. No release had it.

**How it showed.** The store came back from an old disk, and counted up to the number that the routers held. `tariff pin --wait` then said "In force in every region", while hosts served the lost pin.

**Cause.** The coordinator took a matcher that advertises an address for one without a cell, and noted its lost version under another name than the survey uses.
Real matchers always advertise. The simulator's did so only without cells, so the test of this very case passed.

**Fix.** The policy decides how a matcher is named, and the simulator's matchers always advertise.

**Test.** `LostStore.NamesAndKeepsRefusingRoutersWhoseVersionsNumberIsUsedAgain`.
