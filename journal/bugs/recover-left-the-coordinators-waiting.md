# `machines recover` left the coordinators waiting

- **Found by** an independent, model-run review of the fixes to servers.
- **How it showed.** Three voters lost power, and one its disk. After `--replace` nothing was served. `machines recover` listed no wait, and with `--accept-loss` it reported success and changed nothing.
- **Cause.** The coordinators wait for an empty folder beside a restarted store. The operator's word reached only a provisional voter, and the store had already settled this one.
- **Fix.** A server reads its coordinator's status until that can take changes, and reports this wait. The word restarts a coordinator that began with an empty folder and still waits.
- **Cost.** One status call a second while a coordinator starts. The wait is listed after 3 s.
- **Test.** `test_recover_ends_the_wait_for_a_folder_that_was_lost_in_a_power_cut`
