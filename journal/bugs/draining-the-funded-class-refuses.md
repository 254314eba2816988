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

Shares move by the same rules as before, so `model/lending.pml` is unchanged. A host could instead return the unspent part of its lease. That needs a
new message and a new proof, and requests would have to wait in the matcher. It was not built.

**Cost.** A drain is also how one stops a host that gives wrong answers. One with over a tenth of its cell's divided allowance may now answer for up to 0.85 s more.
The hand-over first had 2 s, which broke the promise that a change is in force within one. The figures above were measured with that.

**Still open.** Each step idles a twentieth of the budget, which is too much where the others need about 0.9 of it. The check on real processes is at that edge.
On three cores it refused 0, 5 and 80 at a machine load of about 20, where the code before refused 441. At a load of 47 it refused 123 to 539 in five runs, which were not traced.

Allowance is also idle while it moves between cells, and gateways leave a drained cell at once. So draining a cell or region, or cutting a
region's budget, refuses for a moment if the others cannot carry the baselines until then. The command warns of it.

**Tests.** `Draining.*` and `CutWarning.IsNotGivenFor*`. Expected to fail: `KnownBug.DrainingTheClass*` and `KnownBug.DrainingABusyRegion*`.
