# One failed load was final

- **Found by** an independent, model-run check of the connectors, and another beside MLServer.
- **How it showed.** After one failed call to a restarted server, its host never served again. A host exited if its server had yet to register a model.
- **Cause.** Every code but `UNAVAILABLE` was a verdict on that version.
- **Fix.** Every failed load is tried again, at most 5 s later for a server. At its start a host waits whatever the server's code, and after 5 s begins with the models that it has.
- **Cost.** A mistyped name of a server's model is logged, and no longer ends the host.
- **Test.** `ShelfTest.AFailedLoadIsTriedAgain*`, `ShelfTest.AServerThatFailsAtTheStart*`, `test_a_host_starts_without_a_model_that_its_server_lacks*`
