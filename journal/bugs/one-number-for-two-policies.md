# One version number stood for two policies

**Found by** an independent, model-run check of the store.

**How it showed.** The store and the coordinator came back from an older disk. Once the store had counted up to the number that the routers held,
they were taken back, and `pin --wait` said "in force" of a pin that no host had.

**Cause.** A router was refused only while its number was above the store's.

**Fix.** A coordinator checks such a router by a read of the store, since it may be only a moment ahead, and then remembers it. It is refused,
and named in status and `--wait`, until a restore or refill passes over its number. Relays pass its reports on for that check. Jumping to the
router's number would let a router's key steer the store.

A model-run reading then found two gaps, which simulated runs showed. A router that nobody heard until the store had reached its very number passed for up to date. A coordinator in that place
could build on its lost version. Each version now carries a random mark, which reports repeat. The router's report is dropped, and the store gets another version, which the router takes.
The coordinator treats the store as behind, and [keeps whichever policy is later](late-refill-replaced-a-later-change.md). The store's swap still compares only numbers, so a coordinator writes only
within 5 s of a call that showed its version to be there.

**Test.** `LostStore.NamesAndKeepsRefusingRoutersWhoseVersionsNumberIsUsedAgain`, and `TwinVersion.*`.
