# A resent request gets an explanation that it did not ask for

- **Found by** an independent, model-run check of clients' records.
- **How it showed.** 30 of 9,706 did, at `sample_share = 0.3`.
- **Cause.** By reading: a host joins a copy that is logged with one that is not.
- **Fix.** A matcher removes the explanation whenever its own copy did not ask for one, and not only when it asked for its log.
- **Test.** `MatchersBooks.AnExplanationMadeForAnotherCopysLogStaysHere`.
