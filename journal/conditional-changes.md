# Every change is conditional

**The problem.** Independent, model-run checks held a command's request up on a slow link, and delivered it after a later change. It then lifted an emergency cut, 3 times of 3. Two drains at once each passed
their own command's check, and stopped all service. Receipts could not help: they say whether a request was stored, and these had not been.

**The choice.** A request names the version and the history that its command read. A coordinator stores it only if no change, and no receipt, has come since. Plans do not count. On a conflict the command reads
again, repeats its checks, and sends the same id. So a stray copy dies with the next change, even an `apply` that alters nothing.

A retry keeps the first attempt's meaning. It does not read the file again, or pick another rollout or model, and an undo fails if its target is no longer the last change.

**What lost.** None of these was built, so they have no figures.

| option | why not |
| --- | --- |
| Requests expire after some seconds. | It needs a shared clock, and a copy can still overtake a cut within those seconds. |
| Move the command's checks into the coordinator. | That mends the drains, and no late copy. |
| Conflict only with changes to the same settings. | The two drains touch different settings. |
| Fail at the first conflict. | Jobs that run at once work today, and would begin to fail. |
| Refuse every change from an earlier release's command. | Those name the version that they read, which is enough for a cut. An emergency should not wait for an upgrade. |

**What it costs.** A far operator reads, and needs about six more round trips to send. A nearby loop of commands would win every time. So a request that loses twice is given a turn of 1 s, which doubles
up to 4 s, and coordinators make other changes wait meanwhile. `RivalOperators.*` simulates ten changes a second against an operator who needs a second. If a command dies in its turn, others lose that long.

**Two wrong guesses.** At first a command gave up after its `--timeout`, and turns went to whoever came first. With the store 140 ms away and a team's job applying its file 24 times at once, an operator's
`stage start` then failed. Now an operator goes ahead of a team, anything else goes ahead of an apply, and a command gives up only after 256 conflicts.
Even so, one command won each round: of 30 teams that applied their own products from 70 ms away, 18 had failed after 10 s. So a version lists the latest run of edits that each concern one product and keep
its baseline. Those conflict only with the same product's, and not with a budget, cap or floor.

We also expected the stored receipt of a rejection to become needless. But two coordinators can judge one request differently on the same policy, since they hear different matchers. It stays.

Requests that name no version are still unconditional. Only the planner's own steps, which carry their own conditions, and the lab send those.
