# No alert warned of the end of store.crt

**Found by** an independent, model-run check of outside software, and one of the operator's tools.

**How it showed.** With days left, every expiry series said ten years.

**Cause.** Members are not scraped, and coordinators told only of their own credentials.

**Fix.** Guards report the date, and coordinators export the earliest as `of="store"`. They ask each guard every 10 s, at its own port.

A later check found the same of a member's own `store-client.crt`, which is now `of="store-member-client"`.

**Tests.** `test_a_coordinator_tells_when_*`.
