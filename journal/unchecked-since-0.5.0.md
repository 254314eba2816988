# What is unchecked since 0.5.0

Each entry on a change has its own numbers. This one lists what nobody has measured, so that silence is not taken for a pass.

| subject | what is missing |
| --- | --- |
| Speed | ONNX files were not timed on fixed frames. Payloads of 100 KB through the library [may be 9% slower](overload-on-fixed-frames.md) than in 0.5.0. |
| [Watts](watts.md), [the faster planner](planning-in-a-second.md) | Only their author has tested them. The referee judged a simulated run of watts, and no real one. |
| An heir's guests | The mend that lends no floor to another matcher's hosts has a test, `Guests.AreLentNoFloorOfAnotherOwner`, which fails without it. No model covers guests. |
| Admission when capacity swings | Ports of `RefusalsHoldBetweenThePeaks*` and `DepthCreepsBack*` both fail, and are not in the tree. |
| [Admission](admission.md), [sick replicas](sick-replicas.md), [costs](true-costs.md) | Only their authors have tested them. Shedding before a model server was not run again. |
| [Earlier checks' scripts](check-of-earlier-cases.md) | Most ran only at b2cc2684, before the last changes to coordinators, admission and the planner. |
| Accelerators | No run on a real GPU. Their costs were measured with simulated devices only. |
| Failed seeds | [44 of 300](overload-on-fixed-frames.md#random-seeds) failed, on a commit before the last. |
| `RANKER_FAILED` | It was given falsely under long answers, and the cause is not traced. |
| Two rules of the dispatcher | The budget for a last chance, and a lagging gateway's leaving its region. Each is shown to help only on one test's own seed. The second took 192 other seeds from 9 misses to 8. Look for the mechanism, or take them out. |

## What we would do differently

We merged majorities while fault tests failed, expecting to replace those tests, and asked for a review of the replacements only at the end. The review [took the whole change out](withheld-majorities.md).
Measure first whether a test passes by the luck of its seed, and have its successor reviewed before the change that needs it.
