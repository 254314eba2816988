# A restarted ranker scored one product with another's model

- **Found by** an independent, model-run check of scorers.
- **How it showed.** A Python ranker came back without `ads/heavy`. Until its host was restarted, 354 to 390 answers for `ads` in 5 s were the ranking of `default`'s `heavy`.
- **Cause.** The host noticed only a product that had gone altogether, and went on asking for the scorer. A ranker cannot know which product its bare names belong to.
- **Fix.** A lane calls only scorers that the ranker has listed over that connection. Calls of any other fail at the host. A ranker that newly has `whole_requests` gets no work.
- **Cost.** None while the scorers stay the same.
- **Test.** `RemoteLanesTest.ARankerThatComesBackWithAScorerMadeListwiseGetsNoRequest`, which had expected the call to be made.
