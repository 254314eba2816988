# A model that took no made-up items had its history repeated

- **Found by** an independent, model-run check of the models.
- **How it showed.** Without a `sample` or names of dimensions, a history of one entry was added once for each item. With two names for dimensions that must match, every list failed.
- **Cause.** No trial could run, so the host guessed which inputs have a length of their own.
- **Fix.** The first request that would have a context repeated serves as the sample, and the usual trials run before it is answered. If they cannot, it is an error that asks for a `sample`.
- **Not chosen.** To reject every such request would stop models that 0.4.0 served rightly, whose rows each need the context.
- **Cost.** That request waits for the trials, on its lane. This was not timed. A longer history that the shapes do not allow is still an error, which now asks for a `sample`.
- **Tests.** `test_gets_an_unnamed_history_once`, `test_gets_a_context_for_each_row_that_needs_one`
