# Repeated context reached a Python model column by column

- **Found by** an independent, model-run check of scorers.
- **How it showed.** A model that called `history.view(-1)` passed every trial, and then all 400 requests were malformed.
- **Cause.** Context is repeated with a stride of 0, and `np.concatenate` follows its inputs' strides. Made-up requests are not repeated.
- **Fix.** The parts are joined into an array that is made in C order.
- **Cost.** None.
- **Test.** `test_repeated_context_reaches_a_model_row_by_row`
