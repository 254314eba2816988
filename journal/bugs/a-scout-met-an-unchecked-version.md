# A request that scouted for a new version met an unchecked one

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** A new version whose first run took 8 s stopped the sound one for as long. At a server that repeats the request's version, two answers a second came from a version that the host had refused. At one that states none, the host served the highest and not the server's choice.
- **Cause.** Twice a second, a request names no version, to learn the server's choice. Its timeout was held against the checked version, and a response without a version was taken for that one's.
- **Fix.** A scout's timeout ends no version, its scores count only if the response names the checked one, and none is sent while the metadata has changed. If responses name no version, the choice is the one that gives the same made-up scores when it is named.
- **Cost.** A scout first asks for the metadata. At a server that lists no versions, a new one that hangs still holds a call for half a second past its deadline.
- **Test.** `test_a_new_version_that_hangs*`, `test_a_server_that_repeats*`, `test_a_server_that_states_no_version*`
