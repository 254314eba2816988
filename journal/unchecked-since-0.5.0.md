# What is unchecked since 0.5.0

Each entry on a change has its own numbers. This one lists what nobody has measured, so that silence is not taken for a pass.

| subject | what is missing |
| --- | --- |
| Speed | Only [`one_machine`](where-the-time-goes.md) was timed on a quiet machine. `bidder`, `fast_cards_20ms` and ONNX files were not run on fixed frames. [Forwarding, payloads and overload](overload-on-fixed-frames.md) were. |
| [Watts](watts.md), [the faster planner](planning-in-a-second.md) | Only their author has tested them. The referee judged a simulated run of watts, and no real one. |
| An heir's guests | The mend that lends no floor to another matcher's hosts has no test of its own. One run of `Amnesia.SpendsNothingThatWasLent*` found it by chance, and nobody else has reviewed it. |
| Admission when capacity swings | Ports of `RefusalsHoldBetweenThePeaks*` and `DepthCreepsBack*` both fail, and are not in the tree. |
| [Admission](admission.md), [sick replicas](sick-replicas.md), [costs](true-costs.md) | Only their authors have tested them. Shedding before a model server was not run again. |
| [Declared models](declaring-a-model.md) | A tester's finds were mended in be4b1bba, which no new tester has tried. |
| Accelerators | No run on a real GPU. Their costs were measured with simulated devices only. |
| Failed seeds | [44 of 300](overload-on-fixed-frames.md#random-seeds) failed, on a commit before the last. |
| Records under faults | Five runs from outside on fixed frames, on a busy machine, found no wrong answer, loss or overspend. One failed for a single refusal beside stalls. |
| `RANKER_FAILED` | It was given falsely under long answers, and the cause is not traced. |
| Two rules of the dispatcher | The budget for a last chance, and a lagging gateway's leaving its region. Each is shown to help only on one test's own seed. The second took 192 other seeds from 9 misses to 8. Look for the mechanism, or take them out. |

## What we would do differently

We merged majorities while fault tests failed, expecting to replace those tests, and asked for a review of the replacements only at the end. The review [took the whole change out](withheld-majorities.md).
Measure first whether a test passes by the luck of its seed, and have its successor reviewed before the change that needs it.
