# Making up for a missed cut bought depth, and ended with a restart

- **Found by:** Independent, model-run checks of leases and of restores.
- **How it showed:** A fleet spent 1.09 of its cap beside a region that had missed the cut, though that region and all baselines fitted. A matcher that restarted without a planner stopped making up altogether.
- **Cause:** `MakeUp` left each matcher 1.3 times its baselines, and hosts spent the spare part on depth. An escrow held the floor but not the ceiling.
- **Fix:** A grant and a sublease state the part that only baselines may spend, and hosts pace optional work below it. Escrows carry both ceilings, and a successor keeps the least.
- **Cost:** Less depth while a cut is made up for.
- **Test:** `LeaseRules.ASuccessorGoesOnMakingUp*` and `Overruns.DepthLeavesWhatIsKeptForBaselines`.
