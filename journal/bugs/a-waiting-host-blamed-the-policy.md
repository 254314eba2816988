# A moved host that waited for its handover blamed the policy

- **Found by** an independent, model-run check.
- **How it showed.** Its log said that it was not in the policy.
- **Cause.** It sees only that the link closed, and the line guessed why.
- **Fix.** The line points to the matcher's log, which has the cause.
- **Test.** None, since only the wording changed.
