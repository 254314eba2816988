# Each trial of a sick replica called sound requests malformed

- **Found by** an independent, model-run stress of the request path.
- **How it showed.** One of four hosts rejected everything, at 40,000 requests a second. About 60 sound requests a second got its error, for as long as it was sick.
- **Cause.** A host on trial looks idle, and takes a burst. Each other host may have only 32 copies unread. A second opinion that found no room gave up, and the rejection was passed on.
  The rule that holds other copies did not help, since it took the sick host itself for a way.
- **Fix.** A copy after a ranker's error waits while a host that it may try has copies to read. And a host that is known to be sick is not believed: if nobody can check its rejection or empty list, the caller gets `RANKER_FAILED`.
- **Test.** `HostRule.ASecondOpinionWaitsForThatToo`
