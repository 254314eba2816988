# Gateways with one seed repeated sample ids

**Found by** a model's reading of the code.

**How it showed.** Two gateways with the same `--seed`, or two runs of one, gave the same ids, so the learner would drop the second's outcomes as
repeats.

**Cause.** An id came from the seed alone.

**Fix.** It also depends on the request's key, which differs from run to run.

**Tests.** `Estimator.GatewaysWithOneSeedGiveReceiptsThatDiffer`.
