# A caller heard too late that its gateway's hosts had stalled

**Found by** `RandomFaults.*/15`, after a change of timing. Its faults had always broken the limit on some other traffic.

**How it showed.** All of a region's hosts were paused, just after a gateway had lost its way out to the other regions. Requests were refused that another gateway could have served.

**Cause.** The matcher warned with 107 ms left, and the gateway sent the request abroad. It told its caller only when that try was overdue, with 26 to 52 ms left for a way of 45.
A resend after a timeout already warned the sender if a second failure would leave it under half a deadline. A resend after a matcher's warning did not.

**Fix.** Both follow that rule. A request that may have felled a host still causes no early copy.

| simulated, 16 seeds of traffic | refused in all | runs that refuse more than 1 | most in a run |
| --- | --- | --- | --- |
| before | 36 | 5 | 10 |
| warn whenever a request is made to leave the region | 31 | 5 | 10 |
| **warn when little time would be left** | 13 | 3 | 3 |

**Cost.** Where a region's hosts pause and no link is cut, nothing was refused either way. The copies took the next half second's lift over baselines from 0.258 to 0.249.

**Test.** The one that found it.
