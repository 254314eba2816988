# A restore took the wrong history

**Found by** an independent, model-run check on real processes, once.

**How it showed.** Status named routers at a lost version 17. The store had just reached 17 too, and `tariff policy restore 17` took the store's. A cap was gone, and the fleet spent 2.86 times it.

**Cause.** The command names a copy by its number alone, and the coordinator took the first that it had.

**Fix.** A number that status calls lost stands only for the routers' copy. While the store has it too, the command is refused.

**Still open.** We first refused any number that two copies had. But coordinators that have forked store nothing, so their numbers never part, and a test could not end its fork. There the answering
coordinator's copy still wins. The command should name a copy by its mark.

**Test.** `NodesAheadOfTheStore.ARestoreRefusesANumberThatBothHistoriesHave`.
