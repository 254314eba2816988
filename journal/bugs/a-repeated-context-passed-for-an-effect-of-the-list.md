# A repeated context passed for an effect of the list

- **Found by** independent, model-run checks of the models. No release had it.
- **How it showed.** A listwise model of `[batch, items, 3]` that flattens its history ranked 60 of 60 requests wrongly. A quantized model with a `sample` got lists of one.
  Beside a history of `[length]`, one request with a history of one entry changed all later answers. A two-tower model ran its padded history once for each item, for good.
- **Cause.** With the items on the first axis, each gets a copy of the context. The copies moved the scores, and that counted as proof that the items belong there.
- **Fix.** Both layouts give a context once if the model allows it. Where one must repeat it, an item is compared with itself among copies. If the scores are `[batch, items]`
  and a context shares only the batch, no other layout is tried. An effect of under a hundredth does not settle that the items come first. [The decision](../finding-a-layout.md) has the numbers.
- **Cost.** More short runs at each load. A listwise model that flattens its history now runs each request twice, until one shows an effect of the list.
- **Tests.** `test_a_list_is_whole_and_its_history_comes_once*`, `test_a_padded_history_is_not_repeated*`, `test_a_quantized_user*`, `Layouts.ARepeatedUser*`, `Layouts.NorIsNoise*`
