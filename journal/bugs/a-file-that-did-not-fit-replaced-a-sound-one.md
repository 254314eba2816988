# A file that did not fit replaced the one that served

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** A model of two features replaced one of three, and every request was malformed.
- **Cause.** Made-up items have the model's own width, and the manifest does not say how wide a feature is.
- **Fix.** More features than values are refused at the load. If a file's inputs change otherwise, the earlier model stays for the requests that fit only that.
- **Cost.** Both are in memory until only the new one has been used for an hour.
- **Test.** `test_a_file_with_other_inputs_serves_only_the_requests_that_fit_it`
