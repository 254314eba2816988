# A replaced ranker mixed two models in one answer

- **Found by** an independent, model-run check of scorers.
- **How it showed.** In 12 replacements of a ranker, 9 or 10 answers ranked the old model's scores against the new one's. Behind a proxy, a listwise successor also got pieces of lists.
- **Cause.** A request kept its scored pieces when a lane found another process.
- **Fix.** A request takes scores from [one source](../which-ranker.md) only. Lanes leave an old ranker as soon as one has found its successor.
- **Cost.** A request that is under way at a replacement loses its further depth, or its baseline if that came in pieces. A unary ranker without an identity gets a `Describe` after each further piece of a stage.
- **Test.** `RemoteLanesTest.ARequestTakesNoScoresFrom*`, `NorFromOneThatHasTakenOver*`, `APieceIsDroppedIfAProxy*`
