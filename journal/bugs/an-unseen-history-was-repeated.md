# A history was repeated for each item, if made-up ids were only padding

- **Found by** an independent, model-run check of models.
- **How it showed.** With items of `[items, 8]` and a history of `[length]`, 29 of 30 rankings were wrong for a history of one entry. Longer ones were malformed.
- **Cause.** The host looked for inputs with a length of their own only if made-up rows affected each other. The made-up ids, 0 and 1, were padding to the model.
- **Fix.** An input has its own length if the model runs with one, and does not name that dimension like the items'. A trial that shows no effect decides nothing.
- **What is left.** A model is fed wrongly if its names mislead and made-up values hide that. A server's first dimension is always the items', since uneven lengths could shift the rows of its other calls.
- **Cost.** A load makes up to 254 more short runs, most of which fail at once.
- **Tests.** `test_a_history_is_not_repeated*`, `test_a_context_is_repeated*`.
