# Two kinds of sound file were rejected

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** In a region that expects no hosts, a file that cut `budget_lanes` from 10 to 5 was rejected as a raise from 0. Once a file's timed cap had begun, `policy diff --check` exited with 3, and `stage start` with 2.

**Cause.** The old budget was taken to be no more than the expected hosts' lanes. And only `apply` began the file's caps before comparing.

**Fix.** Stated lanes are compared with stated lanes, unless a share is tighter. Every use of a file advances its caps to the fleet's time.

**Tests.** `Commands.ACutInLanesIsNoRaise*`, `Commands.AFileWhoseCapHasBegun*`.
