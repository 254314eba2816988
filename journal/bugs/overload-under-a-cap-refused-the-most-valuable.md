# Under a cap, an overload refused the most valuable requests too

- **Found by** an independent, model-run check of clients' records.
- **How it showed.** Six real hosts under a cap of 2.5 lanes got 1.8 times the baselines that fit. Of the most valuable 8%, 20 to 27% were refused at a deadline of 180 ms,
  while half of the worthless ones were answered. Without a cap it was 1 to 2%. The routers of 0.4.0 do the same.
- **Cause.** A matcher took each host to serve its queue evenly, at the rate of its allowance. But a host runs baselines at full speed until its window is full, and then
  stops until old work leaves it. The matcher refilled the queue with cheap requests during each burst, so the burst and the stop came again every second. During a stop, the
  host refused requests of any value. The smaller the allowance, the longer the stop. This is also [what was left open](the-hard-limit-refuses-some-of-the-most-valuable.md) at 80 ms.
- **Fix.** The matcher follows how far each host has run ahead of its limit's pace (`MeterLead`), from the spend that hosts already report. Once a queue has overflowed, that lead
  counts as part of the wait, both to admit a request and to choose its host. The most valuable requests may still use the lead. Hosts and the protocol are unchanged.
- **Tests.** `Shedding.UnderACapTheMostValuableAreServed` and `Shedding.AtTheHardLimitTheMostValuableAreServedUnderAShortDeadline`.

Percent refused, from 2 s into an overload of six simulated hosts, as means of six seeds:

| cap in lanes | requests a second | deadline | best quarter, before | after | all, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| none | 3,000 | 180 ms | 0.0 | 0.0 | 37.6 | 37.7 |
| none | 3,000 | 50 ms | 5.0 | 0.0 | 37.8 | 38.0 |
| 2.5 | 1,500 | 180 ms | 5.7 | 0.0 | 42.5 | 42.9 |
| 2.5 | 1,500 | 50 ms | 28.4 | 0.4 | 43.4 | 42.6 |
| 1.2 | 720 | 180 ms | 16.2 | 0.1 | 42.8 | 43.0 |
| 1.2 | 720 | 50 ms | 30.3 | 1.7 | 43.6 | 43.0 |
| 1.2 | 1,400 | 180 ms | 36.9 | 6.4 | 70.5 | 70.7 |
| 1.2 | 1,400 | 50 ms | 52.6 | 11.5 | 71.0 | 70.9 |

- **On real processes,** on a busy machine, the case went from 23% to 1.3 and 1.7% at 180 ms, and from 57% to 7.8 and 12.2% at 50 ms. What is left at 50 ms was not traced.
- **Cost.** An overload's first 2 s refuse up to 2 points more of all requests (measured with an exponent of 8, on three seeds).
  In the bursts of `ShortCallers.PassAQueue*`, 0.6 to 0.9% of short requests are refused, against 0.5 to 0.7%. If they too chose hosts by the lead it was 0.8 to 1.5%, so they do not.
- **Tried.** These figures are for the best quarter, under the cap of 2.5 lanes at 50 ms, on three seeds.
  - Counting the lead only to admit requests left 14%. Choosing hosts by it too left 5%, since it still counted in full against the most valuable.
  - Sparing requests the lead by the square of their rank left 15%, by the fourth power 2.9%, by the eighth 0.8% and by the sixteenth 1.0%. The last was better than the eighth
    where a few requests hold most of the value, so the twelfth was taken.
  - An early version kept a lead for ever. With the pace set 4.6% too low on purpose, it refused over 30%. A lead that has lasted a window is now dropped, and the same error left 0.8%.
  - Counting every refusal by a host as an overflow changed nothing.
- **Open.** Where the valuable requests alone almost fill a small cap, some are still refused (`KnownBug.ASevereOverload*`). So are some in an overload's first seconds, since hosts
  run ahead before the queue overflows.
