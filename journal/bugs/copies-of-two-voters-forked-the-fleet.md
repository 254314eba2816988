# Copies of two voters forked the fleet

- **Found by** an independent, model-run check of servers.
- **How it showed.** Two voters returned from copies of when they voted alone, while a later third was down. They showed change 1 after change 8, and acknowledged another, in four runs of four.
- **Cause.** Only a sole voter had a mark that tells a copy, and hosts could prove only the first growth.
- **Fix.** Every server has a mark, and hosts keep a sealed part of the registry. Both feed [the rule for folders in doubt](../folders-in-doubt.md).
- **Cost.** Copying most voters' folders at once, as to new disks, now takes one `tariff machines recover --accept-loss`.
- **Tests.** `Voters.OldDamagedAndLostFolders*`, `Voters.TwoSnapshots*`
