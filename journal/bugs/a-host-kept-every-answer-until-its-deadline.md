# A host kept every answer until its deadline, and died of it

- **Found by** an independent, model-run stress of the request path.
- **How it showed.** At a deadline of a minute, two hosts that answered 1,000 requests a second with 100 KB each grew by 50 MB a second. With 1 GiB each, both aborted after 20 s.
- **Cause.** A finished run is kept so that a late copy need not run again. Only its deadline ended that.
- **Fix.** Finished runs count their bytes, their own record included. Past 32 MiB the oldest go, whatever their deadline. A burst that ends with no request after it stops keeping answers at twice that.
- **Not chosen.** A shorter time would still be unbounded in bytes. To keep no new answer while full would hold the stalest, though copies come for the newest.
- **Cost.** A copy that comes after its answer was dropped runs again. No copy is sent where second calls are forbidden. At 60,000 answers a second of 4 KB, the limit holds 130 ms of them.
- **Test.** `Runs.KeepsTheNewestAnswersThatFit*`, `Runs.KeepsNoMoreOfABurst*`
