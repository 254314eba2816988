# A caller that states only some costs can lose a depth (open)

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** With one scorer's cost in milliseconds and another's left out, 150 of 150 requests got only the baseline on idle hosts.
- **Cause.** A cost that is left out counts as a statement of the policy's figure, and is then divided by the caller's unit. The depth never fits, so
  is never measured.
- **Fix.** None yet. The scales must be told which costs were stated. Forgetting an unmeasured cost altogether was rejected on paper: a call that
  cannot be stopped could then run 32 times its forecast.
- **Test.** `KnownBugOfCosts.*`
