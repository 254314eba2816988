# A freed disk left a pair of members waiting for the third

**Found by** an independent, model-run check of suspected losses on real processes, in 3 runs of 3.

**How it showed.** With one of three members gone, another's disk filled up. Once it had room again both waited for the third, for good.

**Cause.** The partner founded a generation and at once gave up its knowledge that it held all. The full member could not take the invitation, and voided it when its room changed. Any other failure to adopt did the same.

**Fix.** A generation of a pair commits nothing without an entry in both logs. So a guard keeps what it knew, and its watch on the partner, until the generation has had a quorum.
If the partner waits without an invitation it stops, checks that its log has no entry, and tries again. To wait for room before founding would have mended only this cause.

**Cost.** None.

**Test.** `FullDisk.OneOfAPairGoesOnOnceThereIsRoom`.
