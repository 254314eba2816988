# A replaced cell's confirmation was forgotten

**Found by** an independent, model-run check of keys, moves and the ledger.

**How it showed.** A cell confirmed that its hosts had moved, and was stopped. If their new cell started over ten minutes later, or after the
coordinators had restarted, it refused them until the old cell was retired.

**Cause.** A handover ended only when both cells were ready at one moment, and the confirmation lived in the coordinators' memory.

**Fix.** The plan records it, by clearing the handover's version. That costs one more version.

**Tests.** `Handover.ACellsConfirmationOutlasts*`.
