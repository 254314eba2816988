# Status showed less as stranded than a restore held back

- **Found by** a model-run check of budgets.
- **How it showed.** A restore undid a cut from 4 lanes to 2 beside a dead cell. The live cell got back its 1 lane, and status called 1 lane stranded, not 3.
- **Cause.** The figure counted what the dead cell was last known to have. The planner holds back all that it may have had.
- **Fix.** The difference is added. Regions with silent cells share what the fleet's budget holds back.
- **Test.** `SilentCell.AllThatARestoreHoldsBackForItIsCalledStranded`.
