# A retried write landed on another history

**Found by** an independent, model-run check of restores, in 9 attempts of 13.

**How it showed.** A write was retried while the store came back from an old disk and counted up to the same number. It succeeded, and replaced an acknowledged cap.

**Cause.** The swap compared only numbers. We had assumed that a store needs over 5 s to do all that, and it took 3.4 s.

**Fix.** The swap also [compares the version's random mark](../marks-and-lineage.md#comparing-marks-in-etcd). The rule about 5 s is gone.

**Cost.** Ten bytes in each stored version, and one more round trip for the first write after an older coordinator's.

**Test.** `EtcdStore.AWriteFailsOnAnotherVersionOfTheNumberThatItExpects`.
