# Costs in seconds or operations made every request malformed

- **Found by** an independent, model-run check of the clients and connectors.
- **How it showed.** Item costs of 1.5e-05, 2.4e+08 or 0 got `INVALID_ARGUMENT`, though costs need only be in proportion.
- **Cause.** The gateway applied the hosts' bounds, which are in microseconds, before it had converted the caller's unit.
- **Fix.** Any finite cost that is not negative is taken, and the bounds apply after the conversion. A cost of 0 counts as left out.
- **Cost.** None.
- **Test.** `StatedCosts.*`
