# A call that cannot be stopped takes a host past 1.05 (open; no fix is possible)

- **Found by** the developers: see [overruns](../overruns.md), which also has what was tried.
- **Shows as,** simulated, with one-lane hosts and calls that cost 1 ms: 2.5 times an allowance of 0.3 when a host turns a hundred times slower. At ten times slower, in overload, the highest
  second was 1.22, 1.07, 1.06 and 1.052 of allowances of 0.15, 0.3, 0.5 and 0.9. Outside overload the same runs stayed under 1.043.
- **Why no fix is possible.** The host learns a call's length only as it runs. One call of over `1.05 a` seconds breaks a lane's limit `a` by itself, so any host that starts a call can be made to overspend.
  For a mere tenfold, the host could keep room. But a baseline may be refused only at the hard limit, so in overload the host must start one that just fits, and any overrun of it passes the limit.
  Only a ranker that stops between items, or a weaker promise about baselines, avoids it.
- **On real processes,** one request in 150 that was 110 times as dear, and did not say so, took a gRPC ranker at 0.3 to twice its budget in its worst second.
- **What is mended.** A call longer than a second's allowance used to be forgotten with its window. The lane now does no optional work until it is repaid, for
  10 s at most, which holds the mean (`Overruns.AreRepaidOutOfDepthWhichThenReturns`). The second itself, and ten seconds that end with it, still overspend.
- **Tried and undone.** Baselines in overload left 1.4% of the allowance as room. The highest second of six simulated seeds went from 1.29, 1.16, 1.10 and 1.08
  to 1.27, 1.16, 1.09 and 1.06 at the four allowances, and up to 5% more were refused.
- **Hosts are at [that limit](../overruns.md#the-limit):** only the first call of a slow spell, or a single item, passes 1.05. Three simulated seeds of a tenfold slowdown in overload give 1.23 to 1.28, 1.11 to 1.15, 1.08 to 1.10
  and 1.05 to 1.06, where the limit for a mean baseline is 1.25, 1.13, 1.08 and 1.05.
- **Tests,** expected to fail: `KnownBug.ACallThatCannotBeStoppedAndTurnsFarSlowerOverspendsItsHost`, `KnownBug.ABaselineThatTurnsTenfoldSlowerInOverloadOverspendsItsHost`.
