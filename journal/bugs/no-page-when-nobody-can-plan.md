# No page came when nobody could plan

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With two of three coordinators dead, the planner still exported `tariff_planner_elected` as 1.

**Cause.** The gauge said only that the last version names it.

**Fix.** It also needs the store and half of the coordinators, as a plan does. Status says which is lacking.

**Test.** `Unheard.APlannerWithTooFewColleaguesDoesNotCountAsOne`.
