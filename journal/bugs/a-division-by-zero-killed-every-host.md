# A model's division by zero killed every host

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** Made-up zeros met a whole `Div` in an optional model, and five of five hosts died of `SIGFPE`. One request with a zero killed three.
- **Cause.** ONNX Runtime 1.24 does not check a divisor.
- **Fix.** While a thread is in the runtime, the signal's handler throws. The runtime reports that as the run's error. A long jump would have leaked the run's tensors.
- **Cost.** It relies on the runtime's unwind tables, so it is tested against the installed build. Where that fails, the process ends as before.
- **Test.** `test_a_division_by_zero_is_its_requests_error`
