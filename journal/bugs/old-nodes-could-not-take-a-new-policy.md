# Nodes of 0.4.0 could not take what new coordinators stored

- **Found by** two independent, model-run checks of half-upgraded fleets.
- **How it showed.** After a drained host was taken out of its cell, old routers took no version, and spent 1.75 lanes under a cap of 0.6. Under a power cap at `host_budget`, new hosts served nothing for old matchers.
- **Cause.** Earlier fixes gave old fields new meanings. 0.4.0 rejects a drain that no cell lists, and takes such a share for no cap, so it gave no subleases.
- **Fix.** A version holds [a form of the policy](../mixed-releases.md) that both releases read alike. A change is rejected if it would leave a running, drained host unlisted under an old matcher.
- **Cost.** An old command shows such a cap in lanes. An old matcher still gives work to an unlisted host that is started again, as 0.4.0 did.
- **Test.** `Commands.AKeptDrain*`, `Commands.APowerCapAbove*`, `test_mixed_releases.py`
