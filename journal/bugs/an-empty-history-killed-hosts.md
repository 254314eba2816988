# A new user's empty history killed three hosts

- **Found by** an independent, model-run check of the change that let empty lists reach a model. No release had it.
- **How it showed.** With a GRU over the history, each request with an empty one crashed every host that it reached.
- **Cause.** ONNX Runtime's GRU, RNN, Einsum and InstanceNormalization kernels crash on a dimension of 0.
- **Fix.** At the load, a forked child runs the model with its open inputs empty: each set of up to three, or else each alone and all together. Empty lists are the request's error unless the child survives and gets repeatable scores.
  A server cannot be tried so, and gets none, as in 0.4.0.
- **Not chosen.** A list of unsafe operators would depend on the runtime's version. To reject all empty lists would fail new users of models that take them.
- **What was left.** [A model that empties a list itself](a-model-emptied-its-own-list.md) needed such a list of operators after all.
- **Cost.** One fork for each load of a model with such an input.
- **Test.** `test_an_empty_history_ends_no_host`.
