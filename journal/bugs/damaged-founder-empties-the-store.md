# One flipped bit and a restart of all emptied the store

**Found by** an independent, model-run check of the store.

**How it showed.** A bit in the count of one page's entries, or an emptied database file, on one of three members. After a power cut that member
founded an empty store, and the other two deleted their good copies.

**Cause.** The founder checked only the entries that it could still find, and took none for a new store. Nobody compared its seed with the other
databases.

**Fix.** Each guard reads etcd's database file itself, and checks its pages, records, checksums and the chain of changes. It reports what the file
holds, and a seed must have all that the others' have. A copy is deleted only once its successor is seen to hold all of it. A damaged member stands
where its last write does, so a logged read cannot make it the last holder. A note of the newest version beside each copy was considered, but released
folders have none, and it would not show lost entries. Each stop of etcd now reads the database once.

**Tests.** `Database.NoDamagePassesTheCheckUnlessAllIsStillThere`, `Database.EverythingOutlivesRestartsOfAllWithOneDiskDamagedEachTime`,
`Database.ALongerLog*`, `Witnesses.*`.
