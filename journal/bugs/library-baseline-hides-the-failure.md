# A baseline that stood in for a dead gateway's answer was explained as `DEADLINE`

**Found by** an independent, model-run check of clients' records.

**How it showed.** Twenty of twenty such answers said so, a few milliseconds into 180.

**Cause.** The library handed over the host's interim explanation.

**Fix.** It says `FAILURE`, as a gateway does in the same case.

**Tests.** `OneLink.ABaselineThatStandsIn*`.
