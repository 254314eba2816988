# A new baseline's scorer took the old one's pace

- **Found by** a model's reading of the hosts' fixes. It was shown by a unit test, not on real processes.
- **How it showed.** If the policy overstated the baseline's scorer twentyfold and then made another the baseline's, every call was sized at a twentieth of its length.
- **Cause.** The host's factor is measured on the baseline's scorer, and the others' against it. The change forgot those, and kept the host's.
- **Fix.** The new scorer is measured against the old for 16 calls, and then the factors are restated so that no figure changes. Likewise, a host that seems
  over twice as fast as its class sizes the first call of any other scorer by the policy's figure.
- **Tests.** `PaceTest.EveryScorerKeepsItsFigureWhenAnotherBecomesTheBaselines`, `PaceTest.AnOverstatedBaselineDoesNotSizeAnotherScorersFirstCall`
