# A restore took the wrong history

**Found by** an independent, model-run check on real processes, once.

**How it showed.** Status named routers at a lost version 17. The store had just reached 17 too, and `tariff policy restore 17` took the store's. A cap was gone, and the fleet spent 2.86 times it.

**Cause.** The command names a copy by its number alone, and the coordinator took the first that it had.

**A first fix** refused a number that both the store and routers had. Coordinators that have forked store nothing, so their numbers never part, and there the answering one's copy still won.

**Fix.** A history has a name, which is a hash of its last change, and status prints the whole command. A number that fits two histories is refused without that name. We had meant to use the version's mark,
but every plan changes that, so the command would be stale before it was typed.

**Test.** `NodesAheadOfTheStore.ARestoreRefusesANumberThatBothHistoriesHave`, `TwinVersion.IsRestoredOnlyByTheNameOfItsHistory`.
