# A standby's price flooded its hosts

- **Found by** a trace of the matchers' prices in `accelerators`, whose share swung between 0.73 and 0.94 while one region carried two. We had put that down to thin calls (`journal/shared-calls.md`).
- **Cause.** A few far requests were hedged to the standby. It set that trickle against all of the hosts, so its price fell to under a thousandth of the owner's. A host took its price from the last request, and
  so bought every step of its whole queue. That delayed baselines, and brought more hedges.
- **Fix.** A host takes its price from the matcher that sends most of its work. A lead of 8, 64 or 1,000 requests gave the same share, and the shortest follows a takeover soonest.
  Going by the host's own matcher would fail when gateways reach only the standby.
- **Gain,** simulated on five seeds: the ten seconds of such a loss went from 0.82 to 0.89 of the optimum, to 0.91 to 0.92.
- **What stays.** The standby's own price is still wrong, and places its few requests.
- **Test.** `StandbysPrice.*`.
