# A staged change misnamed depths and got the wrong verdict during an upgrade

- **Found by** an independent, model-run check of staged changes.
- **How it showed.** With hosts of 0.4.0, answers had the other side's name or one that ended in `~new`, and a harmless change was rolled back. With a gateway of 0.4.0, a harmful one was not.
- **Cause.** Two earlier fixes changed what a message means. Naming moved from the gateway to the host, so a depth was renamed twice or not at all. Reports gained two columns, so each release dropped the other's.
- **Fix.** A host marks a name that is already its user's own with `~new`, and gateways of both releases translate only the others. The new columns have a field of their own. An old gateway's reports can roll a change back. They lack errors, so a step waits while they come, says why, and then starts afresh.
- **Cost.** No step passes by itself until every gateway is upgraded. A matcher of 0.4.0 leaves a renamed depth out of its counts.
- **Test.** `StagedGateway.GivesEachSide*`, `StepBook.AnEarlierReleases*`, `test_a_staged_depth_has_its_own_name_between_releases`
