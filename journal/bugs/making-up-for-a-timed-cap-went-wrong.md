# Making up for a timed cap ended, missed a region, or took baselines

**Found by** two independent, model-run checks, on real processes. In each case the store is down at a cap's start, and a region is silent. The figures after the fixes are of one run each.

| how it showed | cause | fix | after | test |
| --- | --- | --- | --- | --- |
| 1.18 of the cap once the coordinators had failed too. | Routers then went back to an equal share. | Beats carry the silent lanes with the time (`Absence`), and routers use the coordinators' formula. So it also holds if they fail before the start, and through restarts. | 0.88 | `OverdueCapBesideAnUninformedRegion.*` |
| 1.31 after a dead standby of the silent region was retired. | A retirement makes all silent hosts pass for replaced, and those were not counted. | They count while a matcher of their region is silent, as for a cut. | 0.57 | `*ItsDeadStandbyWasRetired` |
| 1.27 with baselines of 60 ms. | Hosts spent on depth what was only kept for baselines. | A matcher's beat says what part of the ceiling is for baselines alone, as a sublease does. | 0.90 | `OverdueCapOfManyLanes.*` |
| 66% of a busy product was refused, with most of the cap idle. | Every host got what the fleet's mean baselines need. | A matcher moves what some hosts' baselines leave to those that need more (`matcher/ceilings`). The sum stays the same. | none refused | `OverdueCapForProducts.*` |
| 82% of a quiet fleet's requests were refused. | That share was too thin for one baseline. | Room for four more baselines a second on each lane. | none refused | `OverdueCapOfAQuietFleet.*` |

**Cost.** Without coordinators, the room for baselines stays what it was, so baselines that then grow by over 30% can be refused beside a dead region. A host that changes matcher takes no higher ceiling for 1.7 s,
since its former matcher may have given its share to others (`*AHostThatChangesMatcherTakesBack*`; in that simulated case the former matcher misses it within 0.3 s). Beside a silent region that could spend the whole cap, there is no depth.

A product whose load leaps finds its hosts' share lent to another: a leap from 20 to 150 requests a second had 26 to 31% refused in its first second, on real processes (`KnownBugOfLentCeilings.*`).
The lending stays, since without it the busy product was refused for as long as the store was down.

**Rejected on paper.**

- Routers keep the last ceiling. That misses a start after the coordinators have failed, and is lost in a restart.
- Coordinators overstate the working lanes. With several waiting caps, a looser one would take baselines under a tighter one.
- Each matcher raises its ceiling to its own baselines. The others would not give up depth for that, so it overspends.

**Still open.** No share moves between matchers: `KnownBugOfOverdueCapsForProducts.*`.
