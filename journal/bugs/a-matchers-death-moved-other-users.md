# A matcher's death moved other matchers' users

**Found by** reading the code.

**Cause.** Keys were hashed to matchers by capacity. A dead matcher's hosts all go to one other, whose weight then doubles, so it drew keys from the rest. It also knew nothing of what its new hosts held.

**Fix.** Keys are hashed to shards, and each host tells its new matcher its last keys. [The design](../warm-hosts.md#when-a-matcher-dies) has the figures.

**Test.** `KeyedPicks.FollowAShardToItsNextMatcher`, `WarmHostsOfADeadMatcher.*`.
