# A request that is as dear as it says overspends its host (open)

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** One request in 2 s that cost 200 times the usual, and said so, took a host at 0.3 to 2.7 times its budget. 0.2.0 refused it
  unrun.
- **Cause.** Bringing callers' costs into the policy's unit cuts a statement to 8 times the policy's figure, or 32 once measured. The call is sized
  by that.
- **Fix.** None yet. What was cut off should size and meter the first call. The scaling stays, since without it one caller's costs stop a fleet for
  good.
- **Test.** `KnownBugOfCosts.ARequestThatIsTrulyFarDearerIsForecastAtUnderATenthOfItsCost`
