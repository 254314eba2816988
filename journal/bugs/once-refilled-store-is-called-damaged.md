# A store that 0.1.0 had refilled was called damaged on every member

**Found by** an independent, model-run check of the store's fixes.

**How it showed.** Each upgraded member said that its database was damaged. When the last one restarted, the store waited for `recover`.

**Cause.** The new check of a database wants each change to name the entry before it, back to a marked break. A refill by 0.1.0 makes no
entry and no mark, and goes on naming a change that the store has lost.

**Fix.** A link that misses its entry is a break if it spans the 2^20 versions that such a refill passes over. Seals cannot tell more, since a
later release may have written the entries on both sides. The cost: if a change stood for 2^20 versions and its entry vanishes from a database
whose pages are all in order, only the comparison between members shows it.

**Test.** `EarlierStore.IsSoundAfterRefillsThatMadeNoEntryOverAnyOlderDisk`, and `.IsDamagedIfItLosesAChangeAfterARefill` for what is still found.
