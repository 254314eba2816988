# Probes of many new sources filled the lanes

- **Found by** simulating the new probe rule against 0.3.0, which had a milder form of it. That rule was never released.
- **How it showed.** Three hosts had shared calls of 10 ms, and 2,000 requests a second began to state costs under 50 surfaces. 11,738 of 18,000 were refused, and it did not pass.
- **Cause.** Each request of an unmeasured source made three or four calls of its own. Those overloaded the host, so few probes ended, so few sources were measured.
- **Fix.** A probe that only teaches a gateway pays for its extra calls out of the probes' 2%, and is left out when that is spent. So is a call that is made alone only to be timed.
  A probe is needed only if the statement is far from the prior, in the unit that the first scorer shows, and no like statement of that caller has been borne out in the last 10 s.
- **A second cause of lost depth.** A call of 10 ms with 0.3 ms of items says little of them, yet set their mean. A report now moves only as far as the fixed part's error allows.

Refused of 18,000, and lift in the last 5 s, on four seeds (simulated):

| surfaces, unit | 0.3.0 | the first fix alone | both |
| --- | --- | --- | --- |
| 1, microseconds | 0; 0.06 to 0.20 | 0; 0.06 to 0.20 | 0; 0.16 to 0.25 |
| 1, nanoseconds | 415 to 445; 0.12 to 0.17 | 0; 0.10 to 0.24 | 0; 0.15 to 0.20 |
| 50, microseconds | 460 to 1,018; 0.05 to 0.10 | 0; 0.17 to 0.22 | 0; 0.16 to 0.23 |
| 50, nanoseconds | 2,963 to 3,826; below 0 | 0; 0.09 to 0.22 | 0; 0.16 to 0.22 |

- **Untried.** Dozens of different callers that all start at once in another unit. Each still needs its own probe.
- **Tests.** `SharedProbes.OfManyNewSources*`, `HostProbes.ACallThatIsMostlyItsFixedPart*`
