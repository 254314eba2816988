# A context without a batch fitted no request

- **Found by** an independent, model-run check of the models.
- **How it showed.** With a user of `[3]` beside items of `[1, items, 3]`, sound requests were malformed. One with a single value was answered, with zeros for the rest.
- **Cause.** If the items lay along the second dimension, every input's first was taken for the batch.
- **Fix.** It is the batch only if an input of the items has the same first dimension.
- **Test.** `test_a_list_and_its_context_fill_inputs_of_any_layout`
