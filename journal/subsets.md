# Who links to whom

## The problem

In `many_cells`, half of a region's routers die for good. Half of the requests were then refused for good, and spend fell to 62%. The lab gave each caller four
gateways with neighbouring numbers, and nothing told it of others. Each gateway held a fixed arc of cells, placed by its number, so the dead gateways' cells were fed by nobody.

## Options

| for gateways and their cells | outcome |
| --- | --- |
| Random subsets | Not built. With three gateways to a cell, one cell in 25 would have none. |
| Fixed arcs, in a shuffled order | What is left while no coordinator runs. Losing half of the gateways leaves some cells with one or none. |
| **Arcs by rank among the live gateways** | Exactly even for any set of survivors, and one loss moves at most two of a gateway's links. |
| Also take dead cells off the ring, on a coordinator's word | Not built. A cell that is cut off from the coordinators reports through its gateways, and would lose them. Gateways replace lost cells themselves. |

| for the list | outcome |
| --- | --- |
| In the version | Not built. Every restart of a gateway would be a write to the store, and none could be made while the store is down. |
| From gateways' reports | Not built. They come once a second, so a death shows after two or three. |
| **A coordinator's own links** | A kill shows at once. A gateway that is cut off from the coordinators is missing, so callers keep a missing gateway while they have room for it. |

| for callers | outcome |
| --- | --- |
| Rendezvous hashing over the whole list | Not built. Every caller would need the whole list, and 32 heavy callers with 8 of 43 gateways each would load them with a deviation of 37%. |
| **A window on a ring, from a place that a gateway deals** | 64 callers of 43 gateways give each 11.9, within 2.5. A caller is sent 16 addresses. |

Our first draft used one ring for both. A caller's eight gateways were then neighbours among the cells too, so one heavy caller would have fed half of them. We tried five second rings
on every size from 9 to 399 gateways. With the root of 3, the widest gap between a caller's gateways is 0.34 of the numbers, and 0.40 of the cells' ring. Taking every eighth of the first
ring left gaps of 0.84 of the numbers.

A spare for a lost cell is drawn by each gateway for itself. The next cell on the ring would be the same few for all that lost it.

## What failed

A spare that was lost too was passed over for 10 s. The property test found that with most members dead, those that had rested came back before the search reached the
living. The search now goes round the whole list, which also needs no constant.

## What it gave

    tariff lab simulate scenarios/many_cells.toml --check --no-scoring

All 4,796,019 requests are answered. The share of optimum is 0.9955, and 0.977 in the worst 3 s.
