# One request could crash many gRPC rankers

- **Found by** an independent, model-run check of the gateways' fixes.
- **How it showed.** One request took the rankers of 10 and 12 of 16 hosts.
- **Cause.** Only a link that closed counted towards the bound of three. A host outlives its gRPC ranker, and refused as for any failure.
- **Fix.** A host's refusal counts a casualty if a connection that was up broke under the call, or the call never ended. A ranker that was already gone does not
  count, so a restart of a cell's rankers refuses no sound request.
- **Tests.** `Poison/OneRequest.CrashesThreeGrpcRankersAtMost*`, `StreamTest.ACallIsLostIf*`.
