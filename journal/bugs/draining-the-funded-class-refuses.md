# Draining the class that holds a divided budget refused baselines (fixed in part)

**Found by** the project's own tests. An independent, model-run check of clients' records repeated it on real processes.

**How it showed.** All of a budget is with the fast class, which is drained. The slow class then needs 0.8 of it for the baselines, and about 0.9
on real processes. Three drains and undrains refused about 500 of 11,800 requests.

**Causes.** A drained host stopped at once, and its share lay idle for the rest of its lease. Traces of real runs showed four more.

| cause | fix |
| --- | --- |
| The whole share was idle for a lease. | The share falls in steps, which shrink towards the end. Until then the host takes the baselines that others have no room for. Its matchers report the drain as not in force, so `--wait` waits. |
| The planner idled a part too, and took a lent allowance in one step once the load seemed to be 1. | It waits for the hand-over, and moves lent allowance only in small steps. |
| After the undrain it reckoned the load by the plan's mix of classes, while the slow one still had the loans. | It also goes by the shares that matchers report. Matchers take small steps while their hosts are overdrawn. |
| A host that got a version from the standby before the owner fell to its planned share, and handed its queue back. | A standby that feeds nobody hurries only an operator's change of allowances. |
| That covered only some versions. | A host [keeps its loan](a-loan-lapsed-with-each-version.md). |
| After the undrain, matchers idled 0.15 of the cell until hosts were overdrawn, by when their queues were full. | A step is at most half of what the baselines have lately left. |
| A host that seemed slow was lent nothing. | [It is, last](slow-hosts-were-not-lent-another-pools-share.md). |

A host could instead return the unspent part of its lease. That needs a
new message and a new proof, and requests would have to wait in the matcher. It was not built.

**Cost.** A drain is also how one stops a host that gives wrong answers. One with over a tenth of its cell's divided allowance may now answer for up to 0.85 s more.
The hand-over first had 2 s, which broke the promise that a change is in force within one. The figures above were measured with that.

Simulated, with baselines at 0.93 of the budget on the slow class, the last three rows took the seeds that refuse from 2 of 60 to none. At 0.96 it stayed 2 of 40.

**Still open.** Each step idles a twentieth of the budget, which is too much where the others need nearly all of it. The check on real processes is at that edge.
On three cores it refused 0, 5 and 80 at a machine load of about 20, where the code before refused 441. At a load of 47 it refused 123 to 539 in five runs, which were not traced.
With all of the fixes, on four shared cores, it refused 29 and 29 at a load of about 70, in turn with 209 and 0 before the last three. At a load of 100 it refused 430 and 1,180.
In the worst runs of either code, both drained hosts took baselines and ran none for 0.3 s or more from the first drain, though they had allowance. We did not find why.

Allowance is also idle while it moves between cells, and gateways leave a drained cell at once. So draining a cell or region, or cutting a
region's budget, refuses for a moment if the others cannot carry the baselines until then. The command warns of it. The planner now answers a drain at once, and not at its next tick. That made little difference: 268 and 222 refusals
in 20 simulated seeds, since most of the wait is for the drained hosts' leases. With leased budgets, most of it was [a floor that waited for their beats](../withheld-majorities.md#the-last-mends). A drained cell could instead go on taking baselines while the planner moves its allowance in
about three steps. That needs changes to gateways, matchers and the planner, and was not built.

**Tests.** `Draining.*` and `CutWarning.IsNotGivenFor*`. Expected to fail: `KnownBug.DrainingTheClass*`, and `KnownBug.DrainingABusyRegion*` for a near region and a far one.
