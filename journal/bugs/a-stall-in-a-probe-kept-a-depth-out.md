# A stall in a probe kept a depth out

- **Found by** `test_one_bad_ranker_costs_no_answer_and_its_host_returns`, on a busy machine.
- **How it showed.** An idle host gave no request its deepest depth for over two seconds. Explanations forecast a step of about 20 ms at 500 to 3,000 ms.
- **Cause.** A probe begins with one item, and a call that took 1.5 ms beyond its fixed part counted as showing that item's cost. So one lost time slice made items of 20 µs
  seem to take milliseconds. The request went no further, so no later call mended the figure, and its gateway took it for the source's mean until the next probe.
- **Wrong guess.** We first suspected the prices, and the failing ranker beside it.
- **Fix.** A call that refutes the plan, and took under a sixteenth of the deadline, is repeated once, and the quicker of the two counts. One that bears out the caller's
  statement is believed at once. If there is no second call, the first is reported.
- **Result.** Six fleets at once on three cores, in batches of 24 runs: 5, 4 and 1 failed before, and 1, 0 and 0 after. With 0.3.0, 1 and 0.
- **Also tried.** Repeating any first call that refutes its plan, and not only a probe's: 2, 1 and 1 failed, so it is left out.
- **What remains.** A longer stall, or two in a row, still passes for a cost until the next probe. Under such load, depth also still returns later than with 0.3.0.
- **Test.** `HostProbes.AStallInOneCallIsNotTakenForTheCostOfItsItems`
