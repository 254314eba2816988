# Two replaced voters undid changes and a revocation

- **Found by** an independent, model-run check of servers.
- **How it showed.** The third voter was down during six changes and a revocation. The other two were replaced through it. All of that was gone, and the revoked host answered, in four runs of four.
- **Cause.** `--replace` needed no majority and no consent.
- **Fix.** A replacement without a majority is in doubt, by [the rule for folders in doubt](../folders-in-doubt.md). One runs, since the two others meet every majority. A second waits for `--accept-loss`.
- **Cost.** One more flag when two voters are replaced.
- **Tests.** `Voters.OneReplacementWithoutAMajority*`, `test_without_a_majority_changes_are_refused*`
