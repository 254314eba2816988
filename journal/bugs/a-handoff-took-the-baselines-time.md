# A handoff took the baseline's time

- **Found by** an independent, model-run check of the record.
- **How it showed.** With a baseline of 30 ms and a deadline of 50, an idle fleet with an accelerator refused 61 of 61 requests. A request that hung rankers took up to five hosts, in 14 of 14 tries.
- **Cause.** The time for the second host came off the whole job. The first host gave a slow baseline up when its part ended, which was also too soon to call its ranker hung.
- **Fix.** Baselines are admitted by the whole time. One that is unfinished when the first host's part ends takes the rest, and gives up its other stages there.
- **Tried.** Running baselines in the order of their whole time too. Under a tight cap, the simulated share fell from 0.955 to 0.951 over 12 seeds.
- **Measured** once each on real processes, on a busy machine: 1 of 47 refused, and 0 of 11 took over three hosts.
- **Tests.** `FirstLeg.GivesASlowBaseline*`, `FirstHosts.*`
