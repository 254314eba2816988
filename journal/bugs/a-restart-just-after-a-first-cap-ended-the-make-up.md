# A planner's restart just after a first cap ended the make-up

- **Found by** an independent, model-run check of budgets, on real processes. Release 0.6.0 has it too.
- **How it showed.** A matcher, a gateway and one host of five were cut off. A first cap was set, and the planner restarted half a second later. The fleet then spent 1.42 of the cap for good, and status showed nothing stranded.
- **Cause.** The others give up depth only if silent hosts may spend more than their matchers hold. The new planner counted the opening floor for both matchers, so the silent one seemed to hold the whole cap.
  But counts that cannot all be true are clipped, so nothing was in fact set aside for it.
- **Fix.** While a first cap is unconfirmed, the others also give up depth whenever less is set aside than silent hosts may spend.
- **Wrong guess.** We first did so under any cap, which cost `SilentAtARestore.ThatIsDead*` up to half of its spend. There the census derives its figure from the same doubled counts, and the silent matcher's own floor already binds it.
- **Test.** `FirstCap.IsMadeUpForThoughThePlannerRestarts*`, which spent 1.32 of its cap before.
