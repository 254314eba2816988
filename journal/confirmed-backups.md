# A backup is confirmed by the coordinators

## The problem

A backup could exit with 0 and lack an acknowledged change. The store cannot tell that all of its disks have gone back, or that the coordinators have left it for another.
Coordinators that noticed left a mark in it, and the command failed on that mark. Two tests showed the gaps: nobody had noticed yet, and the mark had ended with the next version.

We had called both unfixable, because "a backup must also work while coordinators are down". That was the mistake. A failed backup pages someone, and a wrong one is found on the day of the restore.

## Options

| option | why it lost |
| --- | --- |
| A mark that lasts until its writer clears it | It blocks backups for good when that coordinator is gone, and still misses a loss that nobody has seen. Any mark is evidence of absence only if someone looked. |
| The command calls the coordinators | The documented job has only the store's key and addresses. It would need an operator's key, which can change the policy. |
| Coordinators renew a signed "all is well" every few seconds | It writes to the store for ever for a daily job, and needs a clock to say that it is fresh. |
| Each coordinator answers a nonce, and the command counts a majority | The command would have to know who the coordinators are, from the very store that it doubts, and which of them have caught up. That is a second copy of the quorum's rules. |
| **One coordinator answers a nonce, after a poll of a majority** | Chosen. |

## The design

The poll already existed. A store member without a quorum asks "what must I not lose?" (`Store::OnDoubt`), and the answer is as new as any version released before the question. A backup asks the same.

1. The command writes a random nonce, and again every 500 ms, since a watch can miss it.
2. The coordinators' watch on the state covers that key too, so an idle fleet makes no further calls.
3. Each coordinator that sees it polls a majority, and writes back its fleet and last change.
4. The command fetches the database *afterwards*, and checks the bytes that it will save against that answer. So a store that goes back between the steps is caught too.

The coordinator changed only in keeping a queue of questions, where a second one used to replace the first and restart its wait. The marks are gone.

## What it costs

- With no majority of coordinators, a backup waits 8 s and fails. `--accept-loss` saves what is there.
- The command now writes, so it also fails on a store whose quota is full, until the guards have cleared that.
- A coordinator of another fleet, pointed at this store by mistake, would have overwritten the true answer. It stays silent if the store's fleet is not its own.
- Every copy can still be lost together: if the store and a majority of the coordinators' folders all go back while no node runs, nothing is left that knows of the change.

## Tests that changed

| was | is |
| --- | --- |
| `test_nor_before_any_coordinator*`, an expected failure | the same, passing |
| `test_nor_after_a_coordinator*`, an expected failure with one coordinator, whose only folder was swapped for an empty one | three coordinators, of which one missed the change; the backup is then restored and read |
| `TwoStores.AMoveMarksTheOneThatLacksVersions` | `TwoStores.InAMoveNoBackupOfAStoreThatLacksChangesIsConfirmed`, which checks the promise and not the mark |
| `TwoStores.AStrayCoordinatorDoesNotMarkAnotherFleetsStore` | `Backup.ManyAtOnceAreConfirmedBesideAStrayCoordinator` |
