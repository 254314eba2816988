# The client library drops a second copy's deeper answer

- **Found by** an independent, model-run review of the tests. `SecondCopy.*` had been changed to expect the baseline.
- **How it showed.** One gateway gives a baseline and then falls silent. The other's final answer has crossed its cancel and arrived. The caller gets the
  baseline, in time, where 0.1.0 gave the deeper answer.
- **Cause.** The first baseline ends the other attempts, and `CallerRole::OnResponse` ignores an attempt that has ended.
- **Fix.** Such an answer replaces the held baseline, without ending the request.
- **Test.** `SecondCopy.WhoseFinalAnswerCrossedTheCancel*`.
