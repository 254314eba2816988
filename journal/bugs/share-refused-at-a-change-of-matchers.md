# Each change of matchers refused a tenant that was within its share

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** Each stop or start of an owner cost 74 to 99 requests as `OVER_SHARE`. 0.2.0 refused none.
- **Cause.** A matcher's part of a share followed the traffic over 2 s, and the room for a burst of baselines shrank with that part.
- **Fix.** The part follows as fast as the count of requests allows. The room for a burst goes by the whole share, and lasts at least until the news
  has come.
- **Test.** `TenantShares.AChangeOfMatchersRefusesNothingWithinTheShare`.
