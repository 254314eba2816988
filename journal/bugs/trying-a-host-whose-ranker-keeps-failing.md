# Trying a host whose ranker keeps failing (not shown to be a bug)

- **Found by** an independent, model-run reading of the lending of shares.
- **The suspicion.** Under a divided budget, such a host is lent a part of its share now and then, to learn whether it has recovered. That part is idle meanwhile, so the others might refuse baselines.
- **What we measured,** in the simulator, on three shapes of cell, three loads near the budget and three seeds. The host was tried on three to five requests in 16 s, which cost at most 1.5% of the
  lane time. Of 27 runs one refused any, 13 requests. With the same host dead instead, two did, 9 and 14. All three were at the highest load.
- **Why.** A share moves in steps of a twentieth of the cell's allowance while baselines are near it, and the first failure ends the trial. Nothing was changed.
- **Test.** `AbleHosts.TryingAHostWhoseRankerKeepsFailing*`.
