# A coordinator that woke handed out a lost version

- **Found by** a simulated fault test.
- **How it showed.** After the store had forked, hosts had 0.44 of their lanes under a budget of 0.7.
- **Cause.** A paused coordinator offered its version as soon as it woke. A restarted matcher took it just before the store's own change came. No planner heard that matcher again, so its floor was stranded.
- **Fix.** For 0.7 s after a stop, a coordinator offers routers only versions that it has released since. It offers none while it knows that its history is not the store's.
- **Tests.** `ForkedStore.TakesNoChangeAndGoesOnLeasing*`.
