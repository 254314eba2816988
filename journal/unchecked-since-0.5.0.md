# What is unchecked since 0.5.0

The state at f98f65f1. Each entry on a change has its own numbers. This one lists what nobody has measured, so that silence is not taken for a pass.

| subject | what is missing |
| --- | --- |
| The clean rate of `one_machine` | It [fell by one step](admission.md), in runs that also had more stolen time. The admission window may be the cause. It was measured with majorities in, and not since. |
| [Admission](admission.md), [sick replicas](sick-replicas.md), [costs](true-costs.md) | Only their authors have tested them. Shedding before a model server was not run again. |
| [Declared models](declaring-a-model.md) | A tester's finds were mended in be4b1bba, which no new tester has tried. |
| Accelerators | No run on a real GPU. Their costs were measured with simulated devices only. |
| Failed seeds | 47 of 300 failed, on a commit before the last. |
| Records under faults | No check from outside on this commit. |
| `RANKER_FAILED` | It was given falsely under long answers, and the cause is not traced. |
| Two rules of the dispatcher | The budget for a last chance, and a lagging gateway's leaving its region. Each is shown to help only on one test's own seed. The second took 192 other seeds from 9 misses to 8. Look for the mechanism, or take them out. |

## What we would do differently

We merged majorities while fault tests failed, expecting to replace those tests, and asked for a review of the replacements only at the end. The review [took the whole change out](withheld-majorities.md).
Measure first whether a test passes by the luck of its seed, and have its successor reviewed before the change that needs it.
