# A surface that was as dear as it said got the others refused

- **Found by** an independent, model-run check of the hosts' fixes, before release.
- **How it showed.** Ten requests a second whose baselines took 400 ms, and said so, cost another surface a quarter of its answers without end.
- **Cause.** A source of costs was believed only up to eight times the policy's figure, and only answers corrected that. None came, so each request
  ran whole and spoiled the hosts' pace.
- **Fix.** After 32 requests without an answer the source is believed whole, so its baselines run only on trial. A caller in a large unit that sends
  over 32 requests before its first answer can lose some of those.
- **Test.** `CallersCosts.AreBelievedWholeWhileNoAnswerComes`
