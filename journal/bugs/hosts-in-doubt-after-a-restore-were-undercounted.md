# Hosts in doubt after a restore were undercounted

**Found by** independent, model-run checks of restores and of leases, on real processes.

**How it showed.** A backup was restored while the coordinators and routers restarted, and some hosts were cut off with a matcher.

- A later cut halved `REGION/unknown`, though those hosts had missed it: 1.25 of the budget.
- Other hosts changed their matcher a few times, and `REGION/unknown` fell for good: 1.13 to 1.23.
- The region that was cut off ran eight hosts, and the backup expected one: 1.25.

**Cause.** The stand-in was only a share, which also ended after 15 minutes. It was lowered by the sum of the matchers' counts of hosts, in which a moving host is twice. And it went by the expected hosts alone.

**Fix.** Hosts are counted by process. The restore also marks the [census](../census.md) as doubted, so the others make up for the missing lanes whatever the cap becomes, and without end.
A region of which nothing is heard counts for the whole cap.

**Cost.** After such a restore beside a dead region, the others serve only baselines until it is retired.
If a region is heard in part, hosts that the backup neither counts nor expects are still missed. No node in reach knows of them.

**Tests.** `UnconfirmedCut.AfterARestore*`, `UnconfirmedCut.DoesNotShrink*`, and `Census.*`, whose hosts are all reported twice.
