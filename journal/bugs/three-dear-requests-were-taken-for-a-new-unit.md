# Three dear requests in a row were taken for a new unit

- **Found by** an independent, model-run check of the new handling of callers' costs, before release.
- **How it showed.** Each run of three requests with items of 1 s overspent two or three hosts. In nanoseconds, runs of only four times the usual got 13% of the ordinary requests refused.
- **Cause.** A run was insisted on at once, on every host that it was hedged to. It also made the gateway forget the unit, and fear the raw figure.
- **Fix.** A source that has had answers must go without for 0.4 s before it is insisted on, the wait between turns outlasts a run, and only a first attempt insists. Until it is measured
  again, its statements are feared in its former unit.
- **Test.** `Statements.AFewDearRequestsInARowAreNotTakenForAnotherUnit`
