# A check of leases, caps and staging

**The problem.** Leases replaced the ledger, and handoffs, staged changes and named caps came at the same time. Their authors had tested each mostly alone, and in the simulator.

**The method.** An independent, model-run check ran two regions of real processes on loopback, with six to ten hosts, 100 to 200 plain gRPC calls a second and a deadline of 800 ms.
Its own gRPC ranker slept for each item's cost and recorded each call. Every answer was recomputed from its stated depth, version and side of a staged change.
Spend was summed from the rankers' records, over sliding seconds. Nodes were killed, frozen and cut off while an operator made changes.

| found | state |
| --- | --- |
| [A cap that was set again got no grants](bugs/a-cap-set-again-got-no-grants.md), which stopped the fleet. | mended |
| [A named cap grew with the expected hosts](bugs/a-named-cap-grew-with-the-hosts.md), to twice its lanes. | mended |
| [A timed cap hid a change from a rollback](bugs/a-timed-cap-hid-a-change-from-rollback.md). | mended |
| After the store went back, the planner forked the history by ending a cap. A region that restarted then served the older policy, and the fleet spent 1.73 of the lost cap. | open |
| `policy restore 17` met two versions of that number, and took the store's. | open |
| Under a cap, a restore stopped the fleet for 6 s, which refused 793 requests. | open |
| A name that passed between two running hosts stated an older plan, in 7 answers over 20 rounds. | open |

Coordinators could answer no read while a router holds a lost version. That was not built: a router that has merely been away for long is taken for one, and would then stop every restart.

**What held.** Outside the forks, no ranking was wrong, no acknowledged change was lost, and no host or cap passed 1.04 after the fixes. One answer was 19 ms late, while its caller lagged by 72 ms.

**A wrong guess.** The outage first showed beside a dead matcher, so opening floors were suspected. It needed no fault. The promises' checker passed that run, since refusals under
overlapping faults are allowed. Only the table of spend by the second showed it.

**Not tried.** Real round trips, short deadlines, wrong clocks, relays, outcomes and learning, and two fleets in one etcd.
