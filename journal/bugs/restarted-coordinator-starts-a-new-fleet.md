# A restarted coordinator starts a new fleet beside the running one

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With an emptied store, a coordinator that had just restarted stored the first policy under a new identity. Its colleagues then
took the store for another fleet's, and never refilled it.

**Cause.** The first policy was written at once, by whoever found the store empty.

**Fix.** It hears its colleagues first, and waits while routers of a fleet reach it: see
[the bug that the first, partial fix led to](returning-coordinator-replaces-the-policy.md). It now [waits for every colleague](a-hidden-survivor-was-taken-for-no-process.md). One of an earlier release
can still write version 1 alone, and a majority that knew this store refills over that.

**Test.** `EmptiedStore.GetsNoFirstPolicyFromARestartedCoordinatorThatHearsOnlyRouters`,
`LoneCoordinator.RefillsOverAFirstPolicyThatARestartedColleagueWroteAlone`.
