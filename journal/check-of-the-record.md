# A check of the record after the last fixes

An independent, model-run check ran 14 fleets of real processes at 2a89efac, on 6 cores, with up to 2.1% stolen. Three products sent load through the library, the proxy and stock gRPC.
Nodes were killed, paused, cut off and restarted, with and without a cap, while operators made changes. Its own checker judged each record against the promises.

Of 699,000 requests through 494 faults, none was answered wrongly. No change was lost and no budget was passed. Thirteen responses were late, each beside a stall of the machine.

| runs | outcome |
| --- | --- |
| 12 | No rule was broken. In one of them, 3,210 requests were refused in 7 s, with one region drained, one cut off, and the third restarting. That fits [a cap without a planner](limits-of-floors.md). |
| 1, at 50 ms | 813 of 92,000 requests were refused with no fault, and 11% ran twice. The three large bursts each began within 0.1 s of a change of the policy, and the cores were then full. The cause is not known. At half the rate, with no operators or faults, nothing broke. |
| 1, with four regions | One request of five times the usual cost was refused with no fault or stall. It is not traced. |

Its scripted cases also found [an overspend](bugs/a-retired-matcher-restarts-behind-a-cut.md).
