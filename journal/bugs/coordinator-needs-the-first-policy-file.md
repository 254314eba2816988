# A coordinator could not restart without the first policy file

**Found by** independent, model-run checks of the store and of the operator's tools.

**How it showed.** Once the file was deleted or held a typo, every coordinator exited with 2 at its next start.

**Cause.** It was loaded before the store was asked.

**Fix.** A fault in it is logged, and ends the coordinator only when the fleet turns out to be new.

**Test.** `test_the_first_policy_file_is_needed_only_by_a_new_fleet`.
