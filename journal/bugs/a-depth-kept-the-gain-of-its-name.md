# A depth with another scorer kept the gain of its name

- **Found by** a model-run reading of the code.
- **How it showed.** A depth that had been learned to be poor stayed unused after it got a better scorer, for good under a frozen model.
- **Cause.** A model knew its depths only by name.
- **Fix.** It also holds a hash of each depth's scorers, and a depth whose hash differs starts from its stated quality. An earlier release's model gives up the depths that use a scorer it has never seen.
- **Cost.** Renaming a scorer drops what was learned of its depths.
- **Test.** `CarriedOver.ADepthThatGetsAnotherScorer*`
