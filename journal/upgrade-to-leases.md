# Moving a serving fleet from cells to leases

The steps are in [the changelog](../CHANGELOG.md#upgrading-from-030). The figures are from real processes on one machine, with emulated lanes: three regions of four hosts,
450 requests a second through 0.3.0's client library, and a cap of half the lanes. Spend is read from the hosts' ledgers.

## The problem

Old and new nodes refuse each other, and an old cell's allowance never ends. An old store first opened with empty floors. So the first region to be upgraded could lease the
whole cap, while the others spent two thirds of it. With the changelog's steps, the highest second was 1.263 of the cap.

## The options

Only the last was built.

| option | what is wrong with it |
| --- | --- |
| The operator first gives each region a budget in lanes. | Nothing stops one who forgets, or who follows the last release's steps. |
| New coordinators refuse an old store whose fleet budget is divided. | They can say so only after the old ones have stopped. Two cells of one region can still overspend. |
| Each old matcher gets an ordinary floor, under the name that its successor will have. | Either matcher can spend all of its cell's allowance, so cells would count twice. A floor also ends after 15 minutes. |
| **Each cell's allowance is a floor that never ends, until new matchers have shown holdings from both of its seats.** | A cell that is replaced under new names needs a `retire`. |

| order | highest second, as a share of the cap |
| --- | --- |
| The changelog's. No request was refused or late. | 1.023 |
| A node at a time, as from 0.2.0 | 1.021 |
| The reverse of that | 1.014 |
| New nodes beside a running old cell | 1.017 |

Three more runs of each, with four or five fleets on six cores, had highest seconds of 1.014 to 1.025. There the changelog's steps failed their test every time: of about 22,000 requests,
one was late and up to two were refused, each while the caller itself stalled for 13 to 46 ms.

## Wrong guesses

- **That such a floor could be a share, like the others.** The recorded store of 0.1.0 was left in the middle of a deep cut, so its absent region held the whole cap, and still did after a raise.
  An old cell never hears a new figure, so its floor now keeps its lanes.
- **That an old policy could open as one without cells.** Scripts edit the output of `policy show`, and an old matcher's flags give neither its region nor its address. Cells stay stored, as labels.

## What remains open

- A budget that is first divided during the upgrade does not count the old cells. They are like any region that a cut has not reached.
- The steps for 0.2.0, a node at a time, keep the budget but refuse requests from the last old matcher until the first new gateway.
- A host of `--number any` is named after its machine, so a script that reads a number from its name fails.
