# A late command undid a later change

**Found by** an independent, model-run check of restores.

**How it showed.** A raise to 5 lanes was held up on a slow link, and its command exited with 5. The operator then cut to 2 lanes. The raise arrived, and spend went from 1.8 to 4.6.
Likewise an `apply` that had exited with 0 was made again after a refill, and brought back a depth that had been removed.

**Cause.** A request had no end. Only its receipt stopped a copy, and one that was never stored, or whose receipt a refill had dropped, passed for new.

**Fix.** A request is stored only on [the change that its command read](../conditional-changes.md).

**Cost.** Commands that run at once read again and retry.

**Tests.** `Commands.ALateRaise*`, `Commands.AnApplyIsNotMadeAgain*`, `RandomCommands.TakeEffect*`.
