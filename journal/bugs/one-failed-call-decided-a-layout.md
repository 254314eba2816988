# One failed call of a server decided a model's layout

- **Found by** an independent, model-run check of the models.
- **How it showed.** A server failed one call while a host checked a new version. From then on, 60 of 60 requests were ranked wrongly or called malformed.
- **Cause.** A failed run rules a layout out, and no status code says whether the failure will pass.
- **Fix.** A served model with an open second dimension is checked twice, and serves only if both checks find the same layout. An outage that spans both fails the plain runs between them.
- **Cost.** Twice the calls for each check of such a model. Two separate faults at the same step of both checks would still pass.
- **Test.** `WarmUp.NoPassingFaultOfAServerDecidesALayout`
