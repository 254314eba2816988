# Staged changes and the fleet's edits upset each other

- **Found by** an independent, model-run check of operators' commands.

| how it showed | cause | fix | test in `StageChange` |
| --- | --- | --- | --- |
| `rollback VERSION` left the staged change of a later product running, and dropped its share. | The product was kept as an `apply` keeps one. | A rollback keeps its weight and share, and aborts its staged change. | `ARollbackKeepsALater*` |
| Another deadline, or a new product, aborted a staged deadline and exited with 0. | The check compared only the product's table. | That `apply` exits with 3. | `AnApplyDoesNotAbort*` |
| A team's `speed` blocked the removal of a class, or later its own promotion or rollback. | Such entries were dropped only from the stable table, where that counted as a change. | They are also dropped from candidates and rollbacks, and before tables are compared. | `*OfAClassThatIsRemoved` |
| After that fix, `rollback --product` exited with 0 and undid nothing, however often it ran. Undoing the class's removal aborted the team's staged change. | The dropped speeds still counted as the product's last change, and their return as another. | A product's undo passes over speeds that went with a class, and fails if they were all that it would change. A class that returns gives the candidate its speeds back. | `RemovedClass.*` |
| A third check found the same after the class had returned. A removed product could not come back once its class had gone. | That fix passed over only a removal, and only for a product that still existed. | Tables are compared on the classes that both versions have. An undo keeps the speeds of newer classes. At first `rollback VERSION` did too, and so could change nothing. | the same |

- **Cost.** No product can be added while the fleet's deadline is staged. To let both go on would shorten the new product's deadline without any comparison.
