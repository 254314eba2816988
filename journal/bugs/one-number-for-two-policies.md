# One version number stood for two policies

**Found by** an independent, model-run check of the store.

**How it showed.** The store and the coordinator came back from an older disk. Once the store had counted up to the number that the routers held,
they were taken back, and `pin --wait` said "in force" of a pin that no host had.

**Cause.** A router was refused only while its number was above the store's.

**Fix.** A coordinator checks such a router by a read of the store, since it may be only a moment ahead, and then remembers it. It is refused,
and named in status and `--wait`, until a restore or refill passes over its number. Relays pass its reports on for that check. Jumping to the
router's number would let a router's key steer the store. A router that no coordinator hears before the store reaches its number is not noticed;
it takes the next version.

**Test.** `LostStore.NamesAndKeepsRefusingRoutersWhoseVersionsNumberIsUsedAgain`.
