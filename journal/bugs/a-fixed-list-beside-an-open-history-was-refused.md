# A fixed list beside an open history was refused

- **Found by** an independent, model-run check of the models.
- **How it showed.** With items of `[1, 48, 3]` and a history of `[1, length, 3]`, the host exited at its start.
- **Cause.** Any open dimension on the items' axis was taken for theirs.
- **Fix.** If a model fails its checks so, they run again with the output's fixed length as the list's.
- **Cost.** None for a model that passed before.
- **Test.** `test_a_fixed_list_may_have_a_history_of_any_length`
