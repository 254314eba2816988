# An undeclared model of `[batch, items, ...]` got lists of one

- **Found by** an independent, model-run check of models, and by reading.
- **How it showed.** A model that compares a list's items, and did not state `listwise`, scored each item alone. That took several inputs and made-up items that showed no effect of the list,
  as with a `sample`. A stated `column`, or a batch that is fixed above one, did the same whatever the effect.
- **Cause.** Such a model runs with its items along either dimension, and the host chose between them by a trial. No finite trial shows that items are independent.
- **Fix.** If both layouts run, the model is refused until it states `listwise`. One whose batch is fixed at one has no other place for its items, and gets whole lists.
- **Not chosen.** Whole lists wherever they run would be wrong for `[items, batch, ...]`, and would make requests malformed whose items each have their own row of a second input.
- **Cost.** A model of independent items with both dimensions open, which 0.4.0 served rightly, now needs `listwise = false`.
- **Tests.** `test_a_model_that_does_not_fit_fails_at_the_start`, `test_a_model_of_lists_gets_them_whole*`, `test_an_undeclared_model_with_a_batch_of_one*`.
