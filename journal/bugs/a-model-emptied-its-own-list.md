# A model that emptied its own list crashed hosts

- **Found by** independent, model-run checks of the models.
- **How it showed.** A model dropped padding before a GRU. One request of only padding crashed three hosts. As a new file it crashed all four, since made-up ids are 0.
  An empty history did the same to a model with four open inputs, whose trial does not empty every set of them.
- **Cause.** Some kernels of ONNX Runtime 1.24.2 abort or read out of bounds on a dimension of 0. The only later version that conda-forge listed for us was a build for CUDA.
- **Which kernels.** We ran ONNX 1.12's own examples of 151 operators with dimensions set to 0, in 2,798 child processes. Empty data crashed ConvTranspose, Einsum, GatherND, GridSample, GRU, InstanceNormalization,
  LRN, RNN, RoiAlign, Unique with an axis, and LSTM with an empty batch. We took DynamicQuantizeLSTM to be like LSTM. DFT, OneHot, STFT and TopK divide by zero, which is already the request's error on x86.
  Conv and QLinearConv hung or crashed only with empty weights.
- **Fix.** At the load, a few standard nodes go before each such operator, also in subgraphs and functions. They fail the run if its input is empty.
- **Not chosen.** To catch the signal would go on with memory that may be spoilt. A process for each model would copy every request's tensors.
- **Cost.** Eight or so small nodes for each such operator, which was not timed. The few empty inputs that those kernels did take are errors too.
- **What is left.** Newer operators, strings and the runtime's own fused operators were not surveyed. The child process still tries a request's empty lists on them.
- **Test.** `test_a_list_that_a_model_empties_itself*`
