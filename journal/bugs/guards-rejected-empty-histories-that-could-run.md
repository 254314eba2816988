# Guards rejected empty histories that could run

- **Found by** an independent, model-run check of [the guards](a-model-emptied-its-own-list.md).
- **How it showed.** 60 of 60 requests with an empty history were malformed, for an `Einsum` of `nd,ld->nl` and for a `Unique` along axis 0.
- **Cause.** The guard stopped every empty input. In ONNX Runtime 1.24.2, `Unique` crashed only on rows that are empty, and not on a list of no rows.
- **Fix.** Along axis 0, the guard lets a list of no rows pass.
- **What is left.** `Einsum` keeps its guard. We ran 28 equations with each dimension empty in turn, and whether one crashes depends on the other sizes too:
  `bl,bld->bd` crashed with sizes of 1 and ran with 3, and `ld,ld->d` did the opposite. To pad the operands would copy them in every run.
- **Cost.** A few more small nodes before each such `Unique`.
- **Tests.** `test_an_empty_history_passes_a_unique_of_rows`. `test_an_empty_history_passes_an_einsum*` is expected to fail.
