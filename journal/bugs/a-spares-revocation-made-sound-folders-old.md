# A revocation on a server without a vote made sound folders look old

- **Found by** an independent, model-run review of the fixes to servers.
- **How it showed.** The power failed within a second of such a revocation of a voter. Both other voters then waited for `--accept-loss`.
- **Cause.** Only the revoking server had saved it. A voter that hears of a change of voters after a restart takes [its folder for old](../folders-in-doubt.md).
- **Fix.** A server without a vote passes the request to a voter, which saves it before it answers. The other voter then catches up from that one.
- **Cost.** One more call.
- **Test.** `test_a_power_cut_just_after_a_spare_has_revoked_a_voter_needs_no_operator`
