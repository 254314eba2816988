# One request left every ranker that it was tried on failing

- **Found by** the developers, in the simulator.
- **How it showed.** After a request, a ranker ran on and returned an error for every call. That request took six hosts (simulated).
- **Cause.** Only a crash, a hang or `UNAVAILABLE` was held against a request. To count errors was thought to condemn sound requests whenever a cell's rankers fail.
- **Fix.** A ranker's first error since it last answered makes a casualty. Rankers that begin to fail without the request excuse that, so a failing cell condemns nobody. They excuse no crash or hang.
- **Cost.** A sound request is refused if it is the first to meet three newly failing rankers, and no other request meets one meanwhile. Nothing tells it from one that broke them.
- **Tests.** `Poison/OneRequest.LeavesThreeRankersFailingAtMost/*`, `Poison.NoRequestIsTakenForItWhenACellFails`
