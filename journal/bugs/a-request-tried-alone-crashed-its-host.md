# A request that was tried again alone crashed its host

- **Found by** an independent, model-run check of the rankers' interfaces.
- **How it showed.** With shared calls, bursts, and one request in seven throwing, both hosts of a cell died of `SIGILL` within 2 s. 0.2.0 did not.
- **Cause.** Two fixes met. One runs each request of a failed shared call alone, and the other holds a stage back while its first item runs. The loop over lone requests
  took the first entry of an empty list for one that was held back.
- **Fix.** It skips such a request, as the other loops do.
- **Test.** `SharedCalls.ARequestThatIsTriedAgainAloneWaits*`
