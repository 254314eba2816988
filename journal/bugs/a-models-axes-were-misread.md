# A model's axes were misread

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** Models of `[batch, items, f]` got lists of one, scores of `[2, n]` were read as `[n, 2]`, a history was repeated for each item, an empty one was malformed, and a two-tower model with scores of `[1, n]` was refused.
- **Cause.** The items' axis came from the output's declared shape alone, any input of the same length was the items', and only the output's size was checked.
- **Fix.** Where shapes leave it open, runs on made-up items show which axis the scores follow, along which they affect each other, and which inputs have a length of their own. An output must have a row for each item.
- **A later fix.** The first form took any layout that gave an output of the right size. Another model-run check showed that this misread a history with a mask, and four other models.
  Sets of inputs are now tried, and a layout that passes is left only where rows affect each other.
- **Cost.** Up to a few hundred short runs at each load of a model with several inputs.
- **Test.** `test_a_list_and_its_context_fill_inputs_of_any_layout`, `test_a_lists_items_may_come_before_or_after_its_batch`, `test_a_model_that_does_not_fit_fails_at_the_start`
