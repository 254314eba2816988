# A deep cut spread allowance too thin

**Found by** the project's own runs of `scenarios/tenfold.toml`, whose share of the optimum was 0.93.

**How it showed.** For two seconds after each cut, a sparsely used fleet gave shallow answers and left budget unspent.

**Cause.** The cut lowered every host alike, to less than deep work needs. The planner then formed crews, a quarter of the allowance at a time.

**Fix.** Where one host is a small part of what its region keeps, the cut itself rests hosts and leaves the others their allowance. Doing so in smaller regions
too was tried, and rested hosts of a cell that could not lend. Simulated, the share of 200 hosts rose from 0.84 to 0.96, and that of the scenario at a 500th of
its size from 0.946 to 0.978. It was not run again at full size.

**Test.** `DeepCut.LeavesASparselyUsedFleetItsShare`.
