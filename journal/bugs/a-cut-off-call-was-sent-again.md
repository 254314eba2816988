# A call that a stopping ranker cut off was sent again, unmetered

- **Found by** independent, model-run checks of the core.
- **How it showed.** With `second_calls = false`, all 30 requests that a ranker's stop caught ran twice. A ranker that aged its connections made its host spend 1.25 to 1.29 of its budget.
- **Cause.** Any `UNAVAILABLE` after a GOAWAY counted as a call that had never arrived. The lane sent it again at once, and forgot the first one's time.
- **Fix.** Only HTTP/2's own refusal shows that a call has not run. A call that is cut off holds its lane for as long as it should take, and is charged. It then goes back to the host's meter, or fails if second calls are forbidden. The same run now spends 0.98.
  A host of models had the same mistake: it retried, checked and resent such calls to a model server. It no longer does.
- **Cost.** A cut-off request waits out its call's expected time. A model server gets a `ModelReady` before each call that may not be repeated.
- **Test.** `RemoteLanesTest.ACallThatAStoppingRankerCutsOff*`, `test_without_second_calls_a_server_gets_each_request_once`
