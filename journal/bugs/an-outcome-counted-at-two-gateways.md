# An outcome that was reported to two gateways counted twice

- **Found by** a model-run reading of the code.
- **How it showed.** A caller's retries gave some outcomes more weight in a staged change's verdict.
- **Cause.** Each gateway remembered only its own outcomes.
- **Fix.** A report lists the outcomes behind its sums, and coordinators take out those that they have seen.
  A report lists at most 500. At first the others were summed unlisted, so in a test with batches of 4,000 a mean quality of 0.50 came out as 0.67. They now wait for a later report.
- **Cost.** A report can be twice as long. A thread passes on only 500 outcomes a second, and drops the oldest beyond 50,000, so a step may take longer to pass.
- **Not chosen.** Listing them all leaves a report's length unbounded. Dropping the excess at once wastes most of an occasional large batch.
- **Tests.** `StagedGateway.AnOutcomeThatIsReported*`, `StagedGateway.EachOutcomeOfALargeBatch*`
