# A product's rollback left a staged deadline in place

- **Found by** an independent, model-run check of operators' commands. After the promotion of a new deadline and depth, `policy rollback --product default` exited with 0, and the deadline stayed.
- **Cause.** In a fleet of one product, a staged change may carry the fleet's deadline. A product's rollback restores only its table.
- **Fix.** That rollback now fails, and says to leave out `--product`. Restoring the deadline too lost, since `--product` promises to change nothing else.
- **Test.** `Commands.AProductsUndoDoesNotUndoHalfOfAStagedDeadline`
