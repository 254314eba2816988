# A snapshot of one or two servers took changes

- **Found by** earlier checks, which listed it as a limit.
- **How it showed.** A whole disk went back to before the third server joined, and no newer machine ran. The server acknowledged changes of a second history.
- **Cause.** It listened for 1.5 s, and took silence for proof that the fleet had not grown.
- **Fix.** After a restart, one or two voters answer no operator until a host that they knew shows that it knows of no other voter. See [the rule for folders in doubt](../folders-in-doubt.md). That host also ends the wait for a dead second server, which used to stop all service at each restart.
- **Cost.** With all of its hosts down, a restarted fleet of one or two voters takes no change until one is back, or until an operator says so.
- **Tests.** `Voters.SnapshotsOfOneOrTwo*`, `Voters.TheOnlyVoterRestarts*`, `test_a_snapshot_of_the_only_voter*`

A snapshot that knows no host still passes for a reboot (`test_a_snapshot_from_before_any*`). So does one that hears only hosts which have missed the growth.
