# String features were called malformed

- **Found by** an independent, model-run check of callers. 2,000 ids with 100 categorical features got `INVALID_ARGUMENT`, within every stated limit.
- **Cause.** The guard against messages of very many parts counted each string, although gateways never parse candidates.
- **Fix.** It does not look inside a list of values.
- **Cost.** A host may now parse half a million short strings for one request. That was not timed.
- **Test.** `OddCaller.MayFillItsMessage*`
