# A copied session file overspent

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** Four hosts started with copies of four others' runtime folders, and the fleet spent 1.6 to 1.8 of its cap.

**Cause.** A copy has a lock of its own, so two processes had one session, and each was lent its whole part.

**Fix.** The file states its own device and inode, and a copy is not resumed. It costs nothing.

**Test.** `SessionFiles.ThatAreCopies*`.

**The file does not name its fleet.** By reading, that matters only if another fleet takes the same addresses within an escrow's 5 s, with a cap from a version of the same number.
A matcher then lends the old floor until the new planner first answers it. This was neither tested nor changed.
