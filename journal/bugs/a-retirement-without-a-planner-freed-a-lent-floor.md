# A retirement without a planner freed a lent floor, and one with a planner multiplied it

- **Found by** an independent, model-run check of clients' records, on real processes.
- **How it showed.** A dead matcher was retired just after the planner had been killed, while its standby lent its floor behind a cut. The fleet spent 1.24 of its cap.
  With a planner and two dead standbys, the floor counted twice, and the other region refused requests.
- **Cause.** `tariff retire` removed the stored floor, and only a planner that had seen it go passed it on. That gave it to each silent heir, although only one can have most of the hosts.
- **Fix.** The retirement itself moves the floor to one entry, `REGION/retired`, which names the region's other matchers. Any planner counts it once, until it has heard each of them, they are retired, or 15 minutes have passed.
  That replaces both rules for passing a floor on. In one run of each case, the fleet then spent 0.82, and refused none of 2,719.
- **Cost.** The whole stored floor counts, with its margin, and also for a silent matcher of the region that was no heir. Status shows it as stranded, but in no matcher's row.
- **Rejected on paper.** Adding it to one heir's stored floor: a new planner frees that if this heir returns with a larger floor of its own. Refusing a retirement while nobody plans: the planner can still die before its next write.
- **Changed later.** [To be heard was not enough](a-retirement-revoked-no-wills.md), and each retired matcher now has its own entry.
- **Tests.** `LeaseRules.TheFloorOfARetiredMatcher*`, `LeaseRules.TheFloorOfAMatcherThatIsRetired*`.
