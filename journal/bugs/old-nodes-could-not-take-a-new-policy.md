# Nodes of 0.4.0 could not take what new coordinators stored

- **Found by** two independent, model-run checks of half-upgraded fleets.
- **How it showed.** After a drained host was taken out of its cell, old routers took no version, and spent 1.75 lanes under a cap of 0.6. Under a power cap at `host_budget`, new hosts served nothing for old matchers.
- **Cause.** Earlier fixes gave old fields new meanings. 0.4.0 rejects a drain that no cell lists, and takes such a share for no cap, so it gave no subleases.
- **Fix.** A version holds [a form of the policy](../mixed-releases.md) that both releases read alike. A change is rejected if it would leave a running, drained host unlisted under an old matcher. A check of this fix found that an old coordinator's `apply` dropped such a drain, so commands send it along.
- **Cost.** An old command's `policy show` exits with 3 while such a drain or cap is stored. An old matcher still gives work to an unlisted host that is started again, as 0.4.0 did.
- **Test.** `Commands.AKeptDrain*`, `Commands.APowerCapAbove*`, `test_mixed_releases.py`
