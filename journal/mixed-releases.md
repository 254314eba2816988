# Serving while two releases run

**The problem.** Fixes after 0.4.0 kept the protocol's number, but four of them changed what an existing field means. Independent, model-run checks of half-upgraded fleets found a wrong verdict, 1.75 lanes
spent under a cap of 0.6, and a fleet that refused everything. The changelog had only a list of things not to do during an upgrade.

**The choice.** An old field keeps its old meaning, and anything new goes in a field that an old node can pass over. `policy/stored_form.h` does that for the policy: it sets unlisted drains apart,
and stores a power cap at or above the host budget in lanes, with its share beside it. Commands edit and show the stated form. Where an old node would do harm anyway, the product waits or rejects the change, and says why.

**What lost.** None of these was built, so they have no figures.

| option | why not |
| --- | --- |
| A new protocol number. | A fleet of one region would have an outage at the upgrade. |
| Reject such changes while an old node is heard, and do nothing else. | A router that is cut off is not heard, and would take no version when it returns. It would also forbid an emergency cap. |
| Turn the share into lanes for good. | The cap would not shrink with the fleet, and applying the same file again would count as changing it. |
| Convert only as a version is serialized. | Matchers of both releases cut hosts' slices, and those must match one signature. |
| Abort a staged change when an old node is heard. | An upgrade would throw away days of a trial. |

**A wrong guess.** We expected depths' names to need a new field in requests and another in replies. But a gateway of 0.4.0 already strips `~new` from a name that it does not know, so that suffix can say "do not rename".
