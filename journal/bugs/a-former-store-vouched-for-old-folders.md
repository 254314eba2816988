# A former store vouched for old folders

**Found by** an independent, model-run [check of old folders](../check-of-old-folders.md).

**How it showed.** After a move, two of three coordinators returned with their earlier flags and folders. They took a change without the one before, and a host served version 7 after 1,048,582.

**Cause.** The former store stayed marked complete, and those that had moved no longer knew its address.

**Fix.** Each version names the guarded members that it was written to. Before another store is refilled, the former gets a [tombstone](../unknown-folders.md#moves) in place of its mark.

**Cost.** A move away from a guarded store that cannot be reached needs `tariff policy restore`. Each version grows by the members' addresses.

**Test.** `Moves.*` and `test_a_move_leaves_a_store*`.
