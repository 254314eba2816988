# A dear caller that was alone on its gateway overspent every second

- **Found by** an independent, model-run check of the fix for lock-outs after an outage.
- **How it showed.** Hosts ran 30 items of 0.6 s in 30 s, at 2.25 times their budget, and refused 116 of 1,200 requests from another gateway.
- **Cause.** The wait between tests of a unit did not grow while the gateway answered nobody, which was taken for an outage.
- **Fix.** It also grows if a host that still speaks sat on the request. The same run has 4 items and 2 refusals. After a pause of all hosts
  for 8 s, a caller in a large unit is served again in 0.2 s. Each of those items [still overspent](a-test-of-a-unit-overspent.md).
- **Test.** `Probes.HopelessFigures*`.
