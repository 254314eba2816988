# Deleting the cells' ledger

Until now a budget was divided in the stored plan. Each listed cell had an allowance, and holds, handovers, promises and pledges kept the sum true under any mix of versions.
[Leases](leased-budgets.md) were built beside that, and [failed the first of their three checks](judging-leases.md). We deleted the ledger all the same.

## The options

| option | verdict |
| --- | --- |
| Keep both. | Every feature and every fault test had to work two ways. |
| The way back: lend within a cell, and lease only between cells. | It cannot pass the third check, since a cell's hosts idle without its two matchers: `routers_lost` gets 0.89 of the optimum, against 0.99. Nor would it pass the first: 34 of 368 seeds failed with cells, where 2% may. It keeps both protocols. |
| Leases only. | Taken. They failed 67 of those seeds, but none by overspend, a lost change or a late answer. Most of the difference was a few double faults, each with a known cause. |

The price is that depth under a cap needs a planner within 5 s, and that old and new nodes cannot mix. [The upgrade](upgrade-to-leases.md) goes by regions.

## What an old policy keeps

| it had | it now means |
| --- | --- |
| a cell's pools | Hosts that its region expects. |
| a cell's name | A label. Its drain takes out its hosts and matchers. |
| a cell's two addresses | Where a matcher that is started with only `--cell` listens. |
| a host's number | A part of its name. |
| a divided budget | A cap. |

We could have rewritten the policy once, without cells. But then every `apply` of an old file and every rollback would need the same rewriting, and `policy diff` would never be empty.
So only the plan is migrated, in `policy/migration.cc`.

## Lines

The target was 3,000 fewer lines for budgets and membership than in 0.3.0. **It was missed.** The deletion took 7,535 lines out of `src/`, and 11,822 in all. But leases and membership are as long as the ledger was.
These are whole files whose job is budgets, membership or restores:

| | 0.3.0 | just after the deletion |
| --- | --- | --- |
| `budget/`, `membership/`, `mesh/` | 0 | 2,153 |
| `policy/` | 2,203 | 654 |
| `control/` | 1,468 | 1,168 |
| `matcher/`, `host/` | 1,672 | 1,438 |
| all | 5,343 | 5,413 |

What did shrink is what must be read to trust a budget. That was spread over four folders, and is now one library of 1,555 lines with one invariant.
