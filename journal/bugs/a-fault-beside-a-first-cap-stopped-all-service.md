# A fault beside a first cap stopped all service

**Found by** two independent, model-run checks on real processes, and by a model's reading of failed seeds.

**How it showed.** A first cap was set while both of a region's matchers were down, and one returned. Or the machine with the planner and the working matcher died just after the change. Every request was refused for 15 minutes, with a planner, a matcher and hosts running.

**Cause.** A silent matcher counts only for its hosts, but the planner knew those only from holdings and rolls. An opening floor has neither, so it counted in full. A matcher that restarted left its whole floor to a silent heir, although no planner had named one. Losing the rolls had the same effects under any tight cap.

**Fix.** The planner under which a cap began assumes no heirs. And [the census bounds](../unknown-hosts.md) a matcher whose hosts are unknown.

**Cost.** Hosts that the census has missed can now be overspent by the others' baselines, if the rolls are lost too.

**Tests.** `FirstCap.*` and `LostRolls.*` served nothing or under half before. `RandomCaps.*` draws first caps and changes of unit amid faults.
