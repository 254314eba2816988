# A restore waited for a host that had been replaced

- **Found by** an independent, model-run check of the store's procedures, in two of 34 random rounds.
- **How it showed.** Every node restarted around a restore. Status then showed all hosts, but also `east/unknown is silent`, and every `--wait` exited with 6.
- **Cause.** A killed host stays in the census for some seconds beside its successor. A restore in that time doubted the lanes of both, and no fleet could ever show so many.
  Where some host had outlived the restore, the count already left out replaced ones.
- **Fix.** Both cases now leave them out, once every matcher is heard. We know of no cost.
- **Test.** `Census.ARestoreThatNoHostOutlived*`. On real processes, restores in a row stuck at the fourth before the fix, and five passed after it.
