# One caller's items decided another's ranking

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** Under a dynamically quantized model, one price of 100,000 zeroed other requests' scores: 912 to 1,325 of 5,371 answers. Undeclared listwise models of ids, and causal ones, mixed lists too.
- **Cause.** The host joined and split runs unless a test on made-up items showed that items affect each other. No such test can show the opposite.
- **Fix.** A stage runs whole and alone unless the manifest says `listwise = false`. [The decision](../whole-stages.md) has the other options.
- **Cost.** Models without the key lose shared runs, and their stages cannot be interrupted.
- **Test.** `test_under_load_and_reloads_each_answer_is_one_versions_for_that_request_alone`
