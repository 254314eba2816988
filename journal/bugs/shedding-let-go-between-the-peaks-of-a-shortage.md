# Shedding let go between the peaks of a shortage

**Found by** running `Squeeze.AHardOne*` on other seeds, where it failed about half of the time.

**How it showed.** On 0.3 of the 1.1 cores that a fleet needs, a fifth of the most valuable quarter was refused, while a tenth of the least
valuable was served. All figures here are simulated.

**Cause.** Between peaks of the delay, a gateway shed at the mean of its recent targets: 0.05 to 0.25, where half had to go. So queues
built up again, requests of any value timed out, and the peak shed nearly all.

**Fix.** After a collapse the remembered level rises within 0.15 s, and falls by half a level a second until the queues have gone. Nothing
adds up, and a calm ends it as soon as before.

| twelve seeds | refused of the lowest quarter | of the highest | served | the test fails |
| --- | --- | --- | --- | --- |
| before | 0.89 to 0.93 | 0.21 | 0.51 | 5 |
| after | 0.91 to 0.96 | 0.16 | 0.49 | 0, and 1 of four more seeds |

The swing is smaller, and is not gone. The first half second is still lost.

**Tried.** A steeper target for the mean served only 0.38 to 0.46. Holding the level through a calm of 0.2 to 0.3 s refused 0.10 to 0.15 of
the highest quarter. It delays each recovery, and then under 0.8 of the refusals said `OVERLOADED` in a quarter or more of the seeds.

**Cost.** Over 40 random seeds, refusals under pressure rose from 19,447 to 20,546, nearly all in one seed. The same number of seeds, two,
failed the checker, and one of them by one more rule.

**Tests.** `UnderDelay.RefusalsHoldBetweenThePeaksOfACollapse`, `Squeeze.AHardOneServesWhatTheCoresAreWorthAndTheMostValuableFirst`.
