# One hung probe took a depth from all hosts

- **Found by** CI, where `test_one_bad_ranker_costs_no_answer_and_its_host_returns[edits-hang]` failed, and traced by an independent, model-run check of the connectors.
- **How it showed.** One ranker hung in the first probe of a scorer whose cost callers state. The sound hosts then forecast 16,000 ms for a stage of 5 ms, for the next 32
  requests. With eight copies of the test on four cores, 6 of 72 runs failed.
- **Cause.** A host reports a probe that outlasts its request as the cost of one item. The gateway replaced the mean of all hosts with that one report.
- **Fix.** If a probe finds an optional scorer over eight times as dear as forecast, the gateway goes on probing. It believes the figure once another probe finds the same at
  least a second later, with no ordinary result between them. To stop reporting unfinished calls would have left a long stall with the same effect.
- **Cost.** A scorer that is truly so dear is probed for a second longer, within the 2% that probes may waste.
- **Test.** `StatedCosts.AProbeThatHangsOnOneHostTakesNoDepthFromTheOthers`, `Statements.ProbesThatMetOneStallDecideNothingBeforeOrAfterASoundOne`
