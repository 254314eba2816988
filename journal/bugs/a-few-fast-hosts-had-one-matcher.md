# A few fast hosts all had one matcher

**Found by** a profile of four cards at 100,000 requests a second, in which three of four matchers were idle.

**How it showed.** At 200,000 a second on eight cards, a quarter of the requests were refused, however many matchers ran.

**Cause.** A shard had at least 16 hosts whatever their speed, and a matcher has one thread.

**Fix.** Hosts of one class form a shard for each 250,000 baselines a second that the policy says they could run, down to two hosts each.
Regions with several classes or products [still have the bug](../routers-limits.md#more-matchers-did-not-stand-in-for-threads).

**Tests.** `FastHosts.SpreadOverSeveralMatchers`, and `KnownBugOfShards.*` for what is left.
