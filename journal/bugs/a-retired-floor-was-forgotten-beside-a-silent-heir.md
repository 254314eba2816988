# A retired floor was forgotten beside a silent heir

- **Found by** an independent, model-run check of the fixes to heirs. A standby was cut off with its hosts, and their dead matcher was retired.
- **How it showed.** The fleet spent 1.29 of its cap once a third matcher returned, or 1.25 once the planner had restarted twice.
- **Cause.** The floor counted only for the first silent heir. And a new planner held that heir's stored floor down, by the rule for floors that may have been lent.
- **Fix.** The floor counts for every silent heir, and is stored with each. One run of each case then spent 0.89 and 0.90.
- **Cost.** With two silent heirs, twice the floor is stranded until they return or are retired.
- **Replaced** by [a stored entry](a-retirement-without-a-planner-freed-a-lent-floor.md), which names the tests.
