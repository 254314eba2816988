# A namesake freed a matcher's floor (partly open)

**Found by** an earlier independent, model-run check of caps. It was a known issue.

**How it showed.** A matcher was cut off with hosts, and another started under its name. The fleet spent 1.30 of its cap.

**Cause.** The planner took a new process for proof that the old one had ended.

**Fix.** That is proof only at the same address. Holdings and stored floors now have a hash of the address. When it changes, what the name held also counts as a silent matcher, `NAME/former`, until its hosts are found. The census counts that one as silent too.
[An earlier attempt](../last-overspends.md) did this at every restart. A reboot of a lone server would then strand all of a tight cap for 15 minutes.

**Cost.** If a named matcher changes its address and loses hosts at once, their part of its floor is stranded until you retire `NAME/former`. A cut is not reported as in force meanwhile.
On real processes, two of four hosts that were cut off kept 1.65 lanes of 3. They had no load, so that run shows no overspend before the fix.

**A regression.** An independent, model-run review of budgets moved a matcher while the coordinators restarted. No roll then named its hosts, so none could be struck off, and the fleet spent 0.76 of its cap with all of them back.
`NAME/former` now also ends once every host of the region's census is found with a live matcher, and the same run spent 0.99. A host that joined just before the restart may be missing from the census. If only such hosts are cut off with a namesake, their part is spent twice.

**Still open.** A namesake at the same address, which takes a copied network or a name in DNS. And a first cap, since nothing is leased before it.

**Tests.** `Namesakes.*`. `KnownBugOfNamesakes.*` is expected to fail.
