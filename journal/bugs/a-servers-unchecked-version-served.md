# A server's unchecked or refused version served

- **Found by** an independent, model-run check of the connectors, and another beside MLServer.
- **How it showed.** The log said that the earlier model stayed, while 500 of 500 answers came from the refused version. Some answers mixed two versions. If the server no longer had the earlier one, over half of all requests were malformed.
- **Cause.** Calls named no version, and the response's was not read. MLServer's metadata is the same for every version.
- **Fix.** Each call names the version that passed the check, and another's scores are dropped. Two calls a second name none, which shows that the server's choice has changed. The earlier version stays only while the server says that it is ready.
- **Cost.** If a server unloads the old version as it loads the new, the host is without the model until its check ends. A change with neither a new version nor new metadata still cannot be seen.
- **Test.** `test_only_a_version_that_has_been_checked_gives_scores`, `ShelfTest.ARefusedVersionLeaves*`
