# One stall sent the dearest requests to the wrong class

- **Found by** `lab simulate --explain` on `bidder`, which lost five points for exactly 3 s, four times in one run.
- **Cause.** The dearest 15% of requests avoid a host that has timed out in the last 3 s, if 40% of the hosts are steady. That counted hosts of every class. Where the only accelerator had stalled for 20 ms, those requests went to processors that were up to 22 times slower.
- **Fix.** A host is avoided only if 40% of its own class are steady.
- **Gain.** Simulated, `bidder` went from 0.967 to 0.976, and the test's fleet from 0.926 to 0.994.
- **Cost.** A lone accelerator that keeps stalling now keeps getting the dearest requests. That was not measured.
- **Test.** `UnsteadyHost.*`
