# One bit in etcd's applied index lost a change that every log held

**Found by** an independent, model-run check of the store's fixes.

**How it showed.** All members died just after a change, and one bit flipped on the founder's disk. The store came back healthy, without the change.

**Cause.** etcd skips its log up to `consistent_index`, a number in its database that no checksum covers. The seed was compared with the other
members' databases, which lag their logs too, and never with the founder's own log.

**Fix.** The guard works out which versions the log adds to the database, and looks for them after the replay. If one is missing, it opens the
database alone and makes the logged writes again. It repairs and does not refuse, so that a store of one member keeps the change too. A founding reads the log once more, and the database twice.

At first the check left out models, and all writes near a quota alarm, since etcd then refuses writes that it has logged. A model-run reading found that, and two
tests showed both losses. The guard now follows the alarms through the log, so it knows which writes were refused, and looks for the newest model too.

**Test.** `Database.WritesInTheLogAreKeptThoughTheDatabaseClaimsToHaveAppliedThem`, also with a rival write that had lost;
`Database.AModelThatTheReplayPassesOverIsKept` and `Database.AWriteThatTheReplayPassesOverIsKeptBesideAQuotaAlarm*`.
