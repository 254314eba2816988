# A history beside a user was fed sideways

- **Found by** an independent, model-run check of the models. No release had it.
- **How it showed.** Two towers with items of `[items, 3]`, a user of `[batch, 4]` and a history of `[batch, length]` got the history as `[length, 1]`. Ranks were wrong, or every request was malformed.
- **Cause.** The trial of `[1, length]` gave the user three rows, and its failure counted as proof that the batch comes second. So did names that all inputs have alike, as `[batch, seq]`.
- **Fix.** The trial is repeated with one row for such a user. Names put the batch second only if the first dimension is named differently from the items'.
- **Cost.** A few short runs at the load.
- **Test.** `test_a_history_shares_its_batch_with_a_user`
