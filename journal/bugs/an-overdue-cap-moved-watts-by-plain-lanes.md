# An overdue cap moved watts by plain lanes

**Found by** two independent, model-run checks, on real processes.

**How it showed.** A timed cap of 0.3 kW began while the store was down. One product ran on cards of 400 W, and another on idle processors of 10 W. The fleet drew 0.37 to 0.85 kW.

**Cause.** A matcher lends what some hosts' baselines leave of their ceilings to others. It summed plain lanes, so a lane of 10 W became one of 400 W.

**Fix.** It sums weighted lanes. Plain and weighted lanes now have types of their own (`budget/lanes.h`) here, and where the census meets a cap.

**Cost.** Cards whose baselines need more than the processors' watts refuse some.

**Tests.** `Watts.AnOverdueCapLends*` drew 788 W of 300 before.
