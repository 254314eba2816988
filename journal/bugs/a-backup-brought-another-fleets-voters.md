# A backup brought another fleet's voters

- **Found by** an independent, model-run check of servers.
- **How it showed.** A new fleet restored its predecessor's backup, and waited for ever for three lost voters.
- **Cause.** The store's registry was merged whatever fleet it was of.
- **Fix.** One that shares no voter with the server's own is written over. Every copy lists the first server, so that needed no new field, and holds for existing backups.
- **Cost.** None.
- **Tests.** `test_a_new_fleet_takes_another_fleets_backup*`
