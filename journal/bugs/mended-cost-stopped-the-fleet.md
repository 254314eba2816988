# Mending a cost stopped the fleet

**Found by** three independent, model-run checks.

**How it showed.** Hosts had learned that a scorer cost four times the policy's figure. Once the operator stated the true one, they refused every
request, or lost that depth.

**Cause.** The learned factor went on multiplying the new figure.

**Fix.** A change of cost or speed rescales the factor. A new cost moves it only towards 1, since a value model's costs need not follow the policy's.

**Tests.** `Forecasts.MendingACostCostsNoRequest`.
