# A restarted coordinator starts a new fleet beside the running one

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With an emptied store, a coordinator that had just restarted stored the first policy under a new identity. Its colleagues then
took the store for another fleet's, and never refilled it.

**Cause.** The first policy is written at once, by whoever finds the store empty.

**Fix.** In part. A majority that knew this store refills over such a lone version 1, so no change is lost. The lone coordinator, and any node
that took its policy, must be restarted. Making it wait for its colleagues works, but delays every start by a moment, and two simulated fault
tests then refuse one and two requests.

**Test.** `LoneCoordinator.RefillsOverAFirstPolicyThatARestartedColleagueWroteAlone`; what is open,
`KnownBug.ARestartedCoordinatorStartsNoNewFleetBesideARunningOne`.
