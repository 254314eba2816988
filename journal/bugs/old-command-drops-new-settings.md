# An older command dropped settings that it did not know

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** `policy show`, an edit and `policy apply` with the command of 0.1.0 removed shares and the holdout. The dry run did not list
them.

**Cause.** The command writes the file and works out the dry run, and nothing compared its release with the policy.

**Fix.** The command now refuses a stored policy with unknown fields, and tells the coordinator that it checks. From one that does not, the
coordinator refuses an `apply` that states none of the later settings and would remove one. The commands of 0.1.0 and 0.2.0 look alike on the
wire, so the latter cannot remove the last such setting either.

**Still open.** The `show` and `--dry-run` of 0.1.0 hide those settings. To refuse their read would refuse every command of 0.2.0 that reads. A reply that only 0.1.0 cannot parse would also stop its budget cuts, which read first.

**Test.** `ChangeTest.AnOldCommandDropsNoSettingThatItMayNotKnow`, `Releases.ASettingOfALaterOneIsNoticedAtAnyDepth`.
