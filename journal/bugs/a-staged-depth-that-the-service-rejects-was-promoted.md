# A staged depth that the service rejects was promoted

**Found by** an independent, model-run check that followed the manual as a newcomer.

**How it showed.** All staged users got 400s. The comparison showed no refusals, the same worth and less latency, and the change went to all users.

**Cause.** With `one_call` a 4xx is the answer, and the gateway counted it at its depth's full worth.

**Fix.** A host already marked such an answer as empty, for its matcher. The gateway now counts it as an error of its side, with no worth. It adds no worth to the usage and status figures either, and gives the learner no sample of its cost.
The learner credited no gain to it: a service states no quality, and an outcome that a caller reports for it is true.

**Cost.** Where many requests get a 404 on both sides, a step needs more traffic to rule out harm.

**Tests.** `StagedGateway.CountsAServicesRejection*`.
