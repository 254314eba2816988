# A model server that restarted with other weights was not checked

- **Found by** reading.
- **How it showed.** It never did. A quick restart under the same version would have served unchecked, and joined its scores to the old ones.
- **Cause.** A host knew a served model only by its version and metadata.
- **Fix.** A version also belongs to the socket that listened when it was checked. A reload in place still shows in nothing that the protocol has.
- **Cost.** After any restart, the model gets no work until it has passed its checks.
- **Test.** `test_a_server_that_restarts_with_other_weights*`
