# An outcome that was reported to two gateways counted twice

- **Found by** a model-run reading of the code.
- **How it showed.** A caller's retries gave some outcomes more weight in a staged change's verdict.
- **Cause.** Each gateway remembered only its own outcomes.
- **Fix.** A report lists the outcomes behind its sums, and coordinators take out those that they have seen.
- **Cost.** A report can be twice as long. It lists at most 500, so beyond 500 outcomes a second in one thread some repeats still count.
- **Test.** `StagedGateway.AnOutcomeThatIsReported*`
