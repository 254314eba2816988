# An overloaded gateway got only stale requests

**Found by** the forwarding benchmark, at twice a gateway's limit. It answered at times under half of what it could.

**Cause.** The library ejected the gateway for being behind, held its requests, and sent them all once it had caught up. The gateway saw too little delay of its own to shed.

**Fix.** The library [bounds its backlog](../request-costs.md#past-the-limit) at a gateway that sheds or stays behind, and keeps back the least valuable.

**Tests.** `Backlog.*`.
