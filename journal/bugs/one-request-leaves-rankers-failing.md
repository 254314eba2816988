# One request leaves every ranker that it is tried on failing (open; no fix is possible)

- **Found by** the developers, in the simulator.
- **Shows as** a request after which a ranker runs on, and returns an error for every call. It takes more than the three hosts that a deadly request may.
- **Why no fix is possible.** Take a request that gets an error from three hosts, which then fail other requests too. Either it broke them, or they broke just before it came, as when a bad model
  is loaded. Hosts and routers see the same in both cases until a fourth host has run it. To stop is then to refuse a sound request though sound hosts have room, which the second promise forbids.
  To go on takes a fourth. Only a crash, a hang or `UNAVAILABLE` is rare enough to be [held against the request](one-request-left-many-rankers-unavailable.md).
  Four attempts at each hop bound the harm.
- **Test,** expected to fail: `KnownBug.ARequestThatLeavesRankersFailing*`
