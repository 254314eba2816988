# A slow call restarted hung hosts together

- **Found by** an independent, model-run check of the rankers' interfaces.
- **How it showed.** Two hosts had a hung lane each, and waited for their turns to restart. One other request took 0.4 s, both restarted at once, and the cell was out while its rankers loaded.
- **Cause.** A host gave up its turn if it was not serving at any one check.
- **Fix.** It does so once it has not served for all of `--hang-s`.
- **Cost.** A host whose last lane hangs later waits that long again.
- **Test.** `test_a_slow_call_does_not_end_a_hung_hosts_wait_for_its_turn`
