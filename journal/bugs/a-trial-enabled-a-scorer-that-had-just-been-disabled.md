# A trial enabled a scorer that had just been disabled

- **Found by** an independent, model-run check of operators' commands. `stage try --depth 800_large` raced an `apply` that disabled `medium`. Both exited with 0, and the trial's promotion brought `medium` back.
- **Cause.** The command states all scorers that stay disabled. After a conflict it read the policy again, but sent its first list.
- **Fix.** It now makes that list anew for each attempt, as a rollback does. That costs one more query after a conflict.
- **Test.** `test_a_trial_does_not_enable_a_scorer_that_is_disabled_meanwhile`
