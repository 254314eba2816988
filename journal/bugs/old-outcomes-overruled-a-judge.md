# Old outcomes overruled a new judge

- **Found by** an independent, model-run check under odd inputs.
- **How it showed.** 30 s and 800 verdicts after a judge was named, the fleet still followed the clicks from before.
- **Cause.** The learner forgot its samples only when the depths changed, and fenced the verdicts out as absurd.
- **Fix.** Naming, changing or removing the judge ends the outcomes. Each sample names its judge, so those still on their way are passed over, as are
  the verdicts of a gateway of 0.2.0.
- **Test.** `Learner.ANewJudgeEndsTheOutcomesInTheOldUnit`
