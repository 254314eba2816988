# Outcomes whose delay depends on them spoil the gain

- **Found by** an independent, model-run check of the learner's fixes.
- **How it showed.** Where depth adds 0.2: with dwell times reported as users leave, the model said 0.007 and depth ended. With zeros 5 s behind
  clicks it said 0.8 to 0.96. A planner's restart while clicks trailed zeros by 20 s ended depth for 30 s.
- **Cause.** By reading: the window knows only early and late reports, so the newest answers are judged by their short stays alone. Answers of one
  tick share a stamp, so the edge of a hold lets in clicks without their zeros. A new planner gets the old answers' clicks and the new answers' zeros.
- **Fix.** Open, and none was tried. The first and the last came with [the fix for sorted batches](clicks-reported-first-ended-depth.md).
- **Test.** `KnownBugOfReports.*`, expected to fail. The second symptom has none.
