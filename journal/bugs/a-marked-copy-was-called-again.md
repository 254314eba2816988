# A marked copy was called again

**Found by** an independent, model-run check of the record against every promise.

**How it showed.** With `second_calls = false`, 10 of 10 copies that came through the proxy ran twice. By reading, so would one that came through a gateway whose version still allowed second calls.

**Cause.** The library overwrote `copy_key` and `duplicate`, and only the gateway refused copies.

**Fix.** The library keeps a caller's marks. The matcher and the host each refuse a copy by their own version. A gateway's own retry passes only if it says that no attempt has called a ranker.

**Cost.** While releases are mixed, such a product's requests that a full node hands back are refused, and not tried elsewhere.

**Tests.** `SecondCopy.ThatTheUserHasMarked*`, `LoneHostWithoutSecondCalls.RunsNoCopy*`.
