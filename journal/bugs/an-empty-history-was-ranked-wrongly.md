# An empty or padded history was ranked wrongly

- **Found by** an independent, model-run check of scorers.
- **How it showed.** A model summed its history along a negative axis. For a history of only padding, 300 equal requests got 300 different rankings, made from memory that other requests had left.
  For an empty one a field dropped out, and all 200 answers were wrong. Other models called such requests malformed, in the runtime's words.
- **Cause.** On an empty tensor, ONNX Runtime 1.24.2 ignores a reduction's negative axes, and its `Concat` leaves the room for an empty part unset. Our guards listed only operators that crash, and the trial at the load took scores that repeat for right ones.
- **Fix.** The list is turned round: a kernel gets an empty tensor only if it is [known to be right](../empty-tensors.md) on it. Other nodes work out reductions, `MatMul` and `Einsum`. Anything else fails the run as unsupported.
  The trial now notes each set of empty inputs that fails, so those requests get the promised words, or an earlier version that takes them.
- **Cost.** A model that can have empty tensors is loaded twice, and its runs take up to 16 µs longer in our trials. An LSTM's empty sequence and the mean of nothing were served as zeros, and are now unsupported.
- **Tests.** `tests/python/test_empty_tensors.py`, `test_a_history_of_only_padding_is_pooled*`, `test_an_empty_history_passes_an_einsum`, `test_a_file_that_fails_on_an_empty_history*`
