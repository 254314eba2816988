# A PyTorch module inside a function stayed in training mode

- **Found by** an independent, model-run check of the Python package.
- **How it showed.** Batch normalization in a listwise model passed every trial in that mode, and scaled each list by its own mean.
- **Cause.** Only a model that was itself a module, or a module's method, was put in evaluation mode.
- **Fix.** One first run has a global hook, which does that for each module that is called. The hook is gone before the warm-up. A module of `torch.export`, whose `eval()` raises, is now served as it was exported.
- **Cost.** One more run at the start. A module that made-up items never reach is missed.
- **Test.** `test_so_does_a_module_inside_a_function`, `test_an_exported_module_is_served`
