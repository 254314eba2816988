# The item that tested a caller's unit overspent

- **Found by** an independent, model-run check of callers' costs. 0.2.0 refused such a request unrun.
- **How it showed.** A caller that truthfully stated 0.6 s an item took a host at 0.3 to 2.2 times its budget, after 1, 4, 16 s and so on.
- **Cause.** An item that a gateway insisted on was metered as a short one, since only running it can show that the statement is in another unit.
- **Fix.** To insist now waives the deadline, and never the meter. The item is metered at its stated length on one lane, or the whole host holds that much
  of its second free, which is at most a second however long the item is. Busy hosts have no such room, so a matcher sends each test to the same host, which saves up
  for 3 s, and the gateway takes a refused turn once more. The baseline's first scorer bounds the fears of its later ones, whose figures are often too large to test.
  On two real, busy hosts, true items of 0.15, 0.6 and 1.5 s then peaked at 1.02, and units of 8,000 (one lane at 0.3) and a million (two lanes at 0.9) were served after about a second.
- **Cost.** A first scorer that is stated above what any host can risk ([the table](../../docs/estimates.md)) is refused. No design serves it and keeps the budget: until the item
  has run, the request is the same as a truthful one, and an item cannot be stopped. A busy host at a low allowance needs a second turn. A cell's roomiest host loses depth while it saves.
- **Tests.** `HostProbes.AnItemThatTestsAUnitKeeps*`, `HostProbes.ABusyHostSavesUp*`, `HostProbes.TheFirstStageShows*`
