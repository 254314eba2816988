# A refill or a move dropped the history and the earlier models

**Found by** an independent, model-run [check of the record](../last-check-of-the-record.md).

**How it showed.** The policy outlasted a lost store, but seven of eight changes were gone from the history, which operators are told to check before they repeat a command.

**Cause.** A refill writes only the newest version. Only the store had the history, and the models other than the one in force.

**Fix.** Each coordinator keeps a copy of both in its folder. It writes each change that it takes, and lists the store's keys every 10 s for the rest. After a refill, a recovery or a `tariff policy restore`, each puts back the keys that the store lacks.
A restored backup keeps its own history. To copy from the former store would have mended only moves, and a copy in memory would not outlast the restart that a move takes.

**Cost.** A thread and a connection for each coordinator, and up to 128 MiB of its disk. The history is short for a second or two after a refill. A model from the last 10 s is kept only if it is the one in force.

**Test.** `ArchiveTest.*` and `test_the_history_outlasts_a_lost_store`.
