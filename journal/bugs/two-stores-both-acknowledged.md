# Coordinators on two stores both acknowledged, and a change was lost

**Found by** an independent, model-run check of Tariff beside other software, in 5 runs of 5.

**How it showed.** Three coordinators got another `--store-prefix` one at a time. Each prefix was refilled from the other once or twice a second, and an acknowledged cap went missing.

**Cause.** Nothing checked that coordinators share a store, so no swap ordered their writes. A colleague with any higher number counted as holding a change.

**Fix.** Beats carry the sender's last change, and the id of the etcd cluster and prefix that it has just read. A coordinator that hears of another store uses its own only with a majority. Releases, polls and refills count only colleagues of the same history, which also covers two stores that look alike.

**Cost.** While coordinators are split evenly between two stores, nobody plans or takes a change.

**Test.** `TwoStores.*`, `LoneCoordinator.CountsNoColleague*`, and `model/histories.pml`.
