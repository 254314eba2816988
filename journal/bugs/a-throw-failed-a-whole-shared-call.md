# A throw failed every request of a shared call

- **Found by** an independent, model-run check of the clients and connectors.
- **How it showed.** With `BatchItems` set and one request in ten throwing from `Score`, 37 of 540 sound requests were refused `RANKER_FAILED`.
- **Cause.** The throw left `ScoreTogether`, which failed all its slices. They were sent on together, and shared the next host's call too.
- **Fix.** A shared call that fails as a whole blames nobody. Each of its requests runs that scorer alone from then on, and only a failure there counts. This also covers a ranker's own
  `ScoreTogether`, which a catch in the default one would not. A call that the ranker dies under, or never ends, is lost as before.
- **Result.** On real processes, all 540 were answered.
- **Cost.** Such a call's items are scored again, with a call for each request. A ranker that fails everything takes one more round of calls to show it.
- **Test.** `SharedCalls.OneThatFailsAsAWholeFailsOnlyTheRequestThatFailsAlone`
