# A long call outlasted a cut that was said to be in force

**Found by** an independent, model-run review of budgets.

**How it showed.** Two lanes made calls of 2 s to an HTTP service. After `cap set grid 0.3 --wait` had returned, seconds took 1.67 of the cap.

**Cause.** A host stated a version as soon as it had it, though it cannot stop a call to another process.

**Fix.** If a version lowers its budget or a cap while such a call may have over 0.1 s left, the host's beats repeat its earlier version until those calls end. It starts new calls under the cut at once. Matchers of earlier releases need no change.

**Cost.** `--wait` takes as much longer, and `status` may show the host as behind meanwhile.

**Still open.** The call itself runs on, and passes the new limit until it ends. A call that runs past its own limit, about one and a half times its forecast, no longer holds the report back. Nor does any, on a link that opens meanwhile.

**Tests.** `LoneHostOfLongCalls.*`.
