# One bit in a model's key refuted the two sound members

**Found by** an independent, model-run check of the store's fixes.

**How it showed.** After a restart of all, no member would found. With another bit, the damaged one founded and both sound copies were deleted.

**Cause.** One witness that has more than the founder is enough to refute it, so whatever a witness counts must be proved. A model of 0.2.0
has no seal and passed under any number, so the damaged member seemed to have a model that the others lacked.

**Fix.** A model without a seal must begin with the number in its key, as a version without one must hold its own. Asking for a majority of
witnesses would not do: one may be the last to hold a change.

**Test.** `EarlierStore.DoesNotRefuteOthersByAnUnsealedModelUnderADamagedKey` flips each bit of the key.
