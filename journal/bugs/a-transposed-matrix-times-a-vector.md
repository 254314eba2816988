# A transposed matrix times a vector was wrong

- **Found by** comparing 19 exported PyTorch models with PyTorch, while mending empty histories.
- **How it showed.** `embed(history).T @ weights` gave wrong scores on ordinary histories, from both of PyTorch's exporters.
- **Cause.** ONNX Runtime 1.24.2 folds the transpose into the product, whose kernel is then wrong if the other operand is a vector.
- **Fix.** That one fusion is off. It also made `nn.MultiheadAttention` divide by zero on an empty history.
- **Cost.** A transpose before a product is now a copy. That was not timed by itself.
- **Test.** `test_a_transposed_history_times_its_weights_is_right`
