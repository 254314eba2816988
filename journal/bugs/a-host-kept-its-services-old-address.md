# A host kept its service's old address

**Found by** an independent, model-run check that followed the manual as a newcomer.

**How it showed.** After the name in `--service` moved, callers got the 200s of whatever listened at the old address, for all 90 s that were watched.

**Cause.** The name was looked up again only when a connection failed.

**Fix.** A look-up [lasts 0.1 s](../replica-checks.md). A new address is probed before it gets a call.

**Cost.** Up to ten look-ups a second, for which a call waits 20 ms at most.

**Tests.** `test_calls_follow_the_services_name_*`.
