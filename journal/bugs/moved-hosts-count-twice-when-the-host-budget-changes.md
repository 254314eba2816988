# A dead cell's hosts count twice if they move as the host budget changes

**Found by** an independent, model-run check of the budgets' fixes.

**How it showed.** One change gave a dead cell's hosts to another and lowered `host_budget` from 0.9 to 0.85. The fleet spent 1.3 lanes of
6.8.

**Cause.** A hold is compared with the new host budget, so a cell that had all it could spend counts as one that lends.

**Fix.** The plan records earlier host budgets while they have holds, and compares each hold with its own. Taking any allowance above the new
host budget for a whole one would have undercounted a cell that really lends. The moved hosts still wait for their handover until the dead cell is retired.

**Tests.** `SilentCell.ItsHostsCountOnce*` and `SilentCell.ThatLendsKeepsItsPart*`.
