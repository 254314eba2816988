# A surface that was as dear as it said got the others refused

- **Found by** an independent, model-run check of the hosts' fixes, before release.
- **How it showed.** Ten requests a second whose baselines took 400 ms, and said so, cost another surface a quarter of its answers without end.
- **Cause.** A source of costs was believed only up to eight times the policy's figure, and only answers corrected that. None came, so each request
  ran whole and spoiled the hosts' pace.
- **Fix.** Each such request begins with a [short call](a-truly-dear-request-overspends.md). After 32 requests and 0.7 s without an answer the source is
  believed whole, so its baselines run only on trial.
- **Test.** `HostProbes.ATrulyDearBaseline*`, `SharedProbes.*`
