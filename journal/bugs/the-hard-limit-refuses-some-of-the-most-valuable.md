# At the hard limit, some of the most valuable requests are refused too

- **Found by** an independent, model-run review that ran the fault tests on other seeds.
- **How it showed.** With 3,000 baselines a second where 1,800 fit, up to 3.3% of the most valuable quarter were refused, all within the same fifth
  of each second. All figures here are simulated, over seven seeds.
- **A first guess** was the sliding meter: hosts that began an overload together run dry together once a second, and the matcher's forecast of
  their queues lacks that gap. Letting the least valuable join only a queue of 0.3 deadlines, in place of 0.5, cut the 3.3% to 0.7%. But an overload of 5% then
  refused 3.4% in place of 2.3%, while hosts were below their hard limit, so it was not kept.
- **Cause of most of it.** A request was admitted by the shortest queue of baselines, and then sent to the host with the least backlog. A backlog includes debts and
  optional work. One traced request joined a queue of 143 ms beside one of 111. So one short queue let lesser work into all the long ones.
- **Fix.** A baseline that would wait for over half a deadline goes to the host that would finish it first. Of 24 seeds, `Shedding.AtTheHardLimitTheLeast*` failed on 20 and now
  fails on 8. `SustainedOverload.EndsRequests*` failed on 14, and now on 9. As many requests are answered as before.
- **Tried, and left out.** Holding the cut-off near its recent mean took the third quartile's refusals from 1.0-3.1% to 0.4-1.7% over six seeds. Before the fix they were 2.8-5.8%.
  It needs more state, and was not tried on a load that changes.
- **The rest.** On the worst of six seeds, 0.5% of the most valuable quarter were still refused, and 4.2% at a deadline of 80 ms. The first guess
  [was right about those](overload-under-a-cap-refused-the-most-valuable.md).
- **Tests.** `Shedding.AtTheHardLimit*`.
