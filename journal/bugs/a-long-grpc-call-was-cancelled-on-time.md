# A gRPC call of over 1.5 s was cancelled as hung

- **Found by** an independent, model-run check of the core.
- **How it showed.** A listwise stage of 2 s, with a deadline of 10 s, failed all of 15 requests after 55 calls.
- **Cause.** A lane waited for at most one window of the meter, though several lanes may pay for a longer call.
- **Fix.** It waits for the call's limit, up to twice what the call should take.
- **Cost.** Such a call that does hang holds its lane for longer.
- **Test.** `RemoteLanesTest.ALongCallThatIsOnTimeIsNotCancelled`
