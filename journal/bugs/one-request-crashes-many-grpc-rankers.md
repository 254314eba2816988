# One request can crash many gRPC rankers (open)

- **Found by** an independent, model-run check of the gateways' fixes.
- **How it showed.** One request took the rankers of 10 and 12 of 16 hosts.
- **Cause.** Only a link that closes counts towards the bound of three deaths. A host outlives its gRPC ranker, and refuses as for any failure.
- **Fix.** None yet. The host should count a death when a connection that was up breaks under the call. A ranker that was already gone must not
  count, or a restart of a cell's rankers would refuse sound requests.
- **Test.** `KnownBug.ARequestThatCrashesGrpcRankersTakesEveryOneThatItIsTriedOn`
