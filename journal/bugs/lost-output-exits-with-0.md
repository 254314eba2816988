# A command whose output was lost exited with 0

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** `policy show > /dev/full` succeeded, and so would a saved policy that was cut short.

**Cause.** Nothing looked at the state of standard output.

**Fix.** Every command does as it ends, and exits with 1.

**Test.** `test_output_that_cannot_be_written_is_a_failure`.
