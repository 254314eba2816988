# Slight packet loss turns shedding off

- **Found by** an independent, model-run check of the fixes of links.
- **How it showed.** With starved matchers and 0.2% loss, 42 to 51% of requests got depth while 8 to 13% of the most valuable were refused. Without
  the loss it was 0.4% at most.
- **Cause.** By reading: since [loss is no longer taken for a shortage](packet-loss-refused-most-requests.md), one lost packet marks a link as lossy,
  and `Queueing` then counts only its least delay.
- **Fix.** Open, and none was tried.
- **Test.** None yet.
