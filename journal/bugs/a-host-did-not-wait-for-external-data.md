# A starting host exited if a model's data had not come yet

- **Found by** an independent, model-run check of scorers.
- **How it showed.** The graph was copied first, and the host exited where the manual says that it waits.
- **Cause.** A missing data file had the code of a lasting fault, and only a wrong checksum that of a passing one.
- **Fix.** A missing one is `Unavailable` too.
- **Cost.** A host whose data never comes waits, and logs why.
- **Test.** `test_a_starting_host_waits_for_external_data`
