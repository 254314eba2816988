# A restore of many cells stored a version that was too large to follow

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** With 16,001 cells whose names compress badly, the restored version took over 1 MiB. No plan or change could be stored, and allowances stayed at 0.
- **Cause.** A restore names every cell twice more, outside the columns that a version is packed in. Handovers can too.
- **Fix.** From 1,024 cells, those names are packed as steps through the policy's cells. Smaller fleets keep them whole, since a coordinator of 0.2.0 that edited the cells would not move the steps.
- **Test.** `Packing.ARestoreDoesNotStoreTheNamesOfManyCellsAgain`.
