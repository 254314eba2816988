# Slow hosts rested while their product was refused

- **Found by** an independent, model-run check of caps on real processes. With four of a product's six hosts 2.5 times slower, 19 to 41% of it was refused beside another product's depth.
- **Cause.** A matcher divided its lease among the fit hosts of all pools, depth included, and gave slow hosts what was left.
- **Fix.** There is one division. A pool's slow hosts take part as a pool that the plan would rest, and at their own speed, so they get the baselines that no fit host has room for.
- **Cost.** None was measured.
- **Test.** `Crews.TakeSlowHosts*`.
