# Items that came first were scored one by one, beside a context

- **Found by** an independent, model-run check of models that PyTorch had exported.
- **How it showed.** A listwise model of `[items, batch, 3]` with a user of `[batch, 3]` got lists of one. A history of `[length, batch]` was malformed or repeated, and `[items, 1, 3]` was refused.
- **Cause.** With the items first, every open first dimension was taken for theirs. So the right layout could not run, and the wrong one served.
- **Fix.** That layout now gives a context of `[batch, ...]` or `[length, batch, ...]` once. A history that shares only its second dimension with the items shows that they come first.
- **Cost.** A few more short runs at each load.
- **What is left.** [Four narrow cases](../finding-a-layout.md#what-is-left).
- **Tests.** `test_a_list_is_whole_and_its_history_comes_once*`, `test_a_listwise_model_may_fix_a_batch_that_comes_second`
