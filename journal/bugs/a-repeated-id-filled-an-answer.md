# A repeated id filled an answer

- **Found by** an independent, model-run trial of serving a model as a new user would.
- **How it showed.** A retrieval list that held one id several times gave an answer that held it as often.
- **Cause.** The host picked the best scores of a gRPC ranker's responses, and never looked at their ids.
- **Fix.** The pick keeps an id once, at its best score, for the next stage and for the answer. Repeats among a request's own candidates are dropped
  before any ranker sees them, so they take no place in a stage either.
- **Test.** `RemoteRankingTest.ARepeatedIdIsRankedOnce`, `Candidates.OfARepeatedIdOnlyTheFirstCounts`
