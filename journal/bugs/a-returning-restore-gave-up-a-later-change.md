# A restore whose disks returned gave up a later change

**Found by** an independent, model-run review of changed tests, which saw that one had lost an assertion. No release had the bug.

**How it showed.** In the simulator, the store went back past a restore and took a cut. It then got the restore's disks again, and every node dropped the cut without a word.

**Cause.** A restore in the store replaced every history that lacked it, whether or not it named that.

**Fix.** A restore gives up only what it names. Only one whose coordinators cannot know the last change also gives up others, and [not those that came after it](../marks-and-lineage.md#what-a-restore-gives-up).

A check of this fix found that a restore named only the last 16 runs, which the old rule had hidden. A coordinator that returned with an earlier one stopped all changes. It now names as many as a lineage holds.

**Cost.** A node that was out of reach with a lost change needs another `tariff policy restore` when it returns.

**Tests.** `ReturningRestore.*`, `Lineage.ARestoreAccountsForEarlierChanges*` with its assertion back, and `Lineage.ABlindRestore*`.
