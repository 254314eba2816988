# A request of very many tiny strings stalls its hosts (partly fixed)

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** One request with 500,000 empty strings in its context took 70 to 220 ms of the main thread of each of three hosts.
- **Cause.** Each string is an allocation, and a host built them up to three times: to parse, to drop a repeated id, and for the model's ranking.
- **Fix.** The context is moved when ids are dropped, and a ranking copies only the features that its models read.
- **What is left.** The parse, and the copy of a feature that is read or goes to a gRPC ranker. A limit low enough to help would reject requests that the manual allows.
- **Test.** `KnownBugOfCandidates.*` is expected to fail.
