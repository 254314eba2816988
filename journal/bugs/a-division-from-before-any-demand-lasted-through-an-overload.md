# A division from before any demand lasted through an overload

- **Found by** a simulated fault test.
- **How it showed.** Two equal regions in overload kept 4/7 and 3/7 of a cap. The second was then cut off with that floor. Nothing was overspent.
- **Cause.** A plan of the idle fleet divided the cap while the second region's hosts were changing matchers. Each solution starts from the last wishes, and none moved them.
- **Fix.** Solutions start from an even division until a plan has seen demand. One that is skewed later can still last.
- **Tests.** `SilentAtARestore.NotEvenBaselinesPassTheBudget/BothForget`.
- **What the skew hid.** A silent region takes its share of a raise, which is a known issue. `KnownBugOfFloors.ASilentPartTakesMore*` asks for 4.25 of 5 lanes. It had 4.30 with the skew, and has 4.12 without.
