# A recovery beside an empty folder was never taken up

**Found by** an independent, model-run check of servers, in 3 runs of 3.

**How it showed.** Two of three voters lost their disks. One was replaced, and the operator ran `tariff store recover`. Nothing was served again, even with all three running.

**Cause.** The survivor never opened its folder, since the recovery lacked no change. So it was not heard, the empty folders got no vote, and no majority could take the recovery up.

**Fix.** It opens its folder beside a bare restore. The order to recover covers the folders too: any majority takes it up, and each then votes.

**Cost.** None.

**Test.** `Recovery.IsTakenUpBesideEmptyFoldersThoughOthersAreGone`.
