# A coordinator of 0.5.0 lifted a budget in kilowatts

- **Found by** an independent, model-run check of upgrades.
- **How it showed.** One coordinator was rolled back to 0.5.0 after `watts` were set, and took a change. With every node upgraded again, the fleet drew 0.71 kW under a stored budget of 0.2.
- **Cause.** That release rebuilds the list of caps without a budget that it cannot read, and nothing refused it.
- **Fix.** Nodes that state no release, which are those of 0.5.0 and earlier, are refused at their hello. [The decision](../retiring-old-releases.md#after-060) lists the code that went.
  That was not enough. A tester rolled back a fleet's only coordinator, which needs nobody's consent to write, and the fleet then drew 2.6 times its budget. So the planner also makes a change whenever a stored budget has no cap, which opens it again.
- **Cost.** A fleet of 0.5.0 must pass through 0.6.0, or stop as a whole.
- **Test.** `EarlierRelease.*`, `Restores.ABudgetWhoseCapAnEarlierReleaseDropped*`
