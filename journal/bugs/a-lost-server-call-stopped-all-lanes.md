# One lost call of an optional model stopped all lanes

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** A host of four lanes refused every request for 20 s, though its baseline was a file.
- **Cause.** A call could take 20 s, and the other lanes waited for their turn without a limit.
- **Fix.** A lane waits 5 ms for a turn, and then hands its items back. A call ends half a second after its request is due. The server may still be computing, so the model gets no work until it has passed its check again. That check gets twice the longest call so far, since it holds up the other models' checks.
- **Cost.** The rest of a cancelled call is not metered. So the limit doubles while calls keep timing out.
- **Test.** `test_an_optional_model_whose_calls_hang_costs_only_its_depth`, `RankerFaults.ItemsThatADeviceKeepsDeferring*`
