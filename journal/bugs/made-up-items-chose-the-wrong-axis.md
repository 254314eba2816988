# Made-up items chose the wrong axis for a list

- **Found by** independent, model-run checks of the models.
- **How it showed.** A listwise model with two open dimensions scored each item as a list of one, with no warning. That happened to `[items, batch, ...]` if made-up items showed no effect of the list.
  It happened to `[batch, items, ...]` if the model took at most ten items or rejected made-up values: 50 of 50 answers were wrong.
- **Cause.** A trial that showed nothing, or failed, counted as proof of one layout.
- **Fix.** Unless a trial has shown the list's effect, the other layout stays as a rival, and each request runs both ways. Where the scores differ, one item also runs alone.
  The layout that gives it that same score has made lists of one, so the other answers. A clear difference settles the question for that version.
- **Not chosen.** To refuse such models would stop sound ones, and a server has no names of dimensions by which an owner could state the layout. More varied made-up items would still miss some effects.
- **Cost.** Two to four runs for each request until one has settled it. A model that states `listwise = true`, and whose list moves no score by a hundredth of the largest, pays that for good.
- **What was left.** If the rival failed, the likelier layout [answered unchecked](a-failed-layout-let-the-other-answer.md).
- **Tests.** `test_a_model_whose_items_come_first*`, `test_lists_are_whole_though*`, `TestAModelThatTakesNoMadeUpItems`
