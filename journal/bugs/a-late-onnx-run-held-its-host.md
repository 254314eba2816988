# A late ONNX run held its host

- **Found by** an independent, model-run trial in front of a mock service.
- **How it showed.** One request with a history of 60,000 entries, for a model with a loop, stopped three hosts for 10 s.
- **Cause.** The host never set ONNX Runtime's flag that ends a run.
- **Fix.** One thread sets it when the run's last request is due. A run gets at least 50 ms, so that a stall of the host does not count as failures of the model.
- **What is left.** The runtime looks at the flag between operators, so one long operator, such as a GRU, runs to its end.
- **Test.** `test_a_run_ends_when_its_request_is_due`
