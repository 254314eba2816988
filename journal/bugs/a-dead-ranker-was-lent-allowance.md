# A dead ranker was lent allowance to try it

- **Found by** an independent, model-run check of budgets.
- **How it showed.** Under a divided budget that one host's baselines nearly filled, its requests were refused each time that the other host got a part back.
- **Cause.** Only work could show that a ranker was back, and work needs allowance.
- **Fix.** After `UNAVAILABLE`, a host asks its ranker to `Describe` itself. While that fails too, the host says that it does not serve, and asks every 50 ms.
  A ranker that answers and fails every request is still [benched and tried](a-dead-ranker-kept-its-allowance.md).
- **Tests.** `RemoteRanker.OneThatIsGone*`, `RemoteLanesTest.ACallIsLostIfItLeaves*`
