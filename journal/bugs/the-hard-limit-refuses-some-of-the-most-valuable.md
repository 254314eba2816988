# At the hard limit, some of the most valuable requests are refused too

- **Found by** an independent, model-run review that ran the fault tests on other seeds.
- **How it showed.** With 3,000 baselines a second where 1,800 fit, up to 3.3% of the most valuable quarter were refused, all within the same fifth
  of each second. All figures here are simulated, over seven seeds.
- **Cause.** It is likely the sliding meter: hosts that began an overload together run dry together once a second, and the matcher's forecast of
  their queues lacks that gap. The queues are then full of lesser work.
- **Fix.** Open. Letting the least valuable join only a queue of 0.3 deadlines, in place of 0.5, cut the 3.3% to 0.7%. But an overload of 5% then
  refused 3.4% in place of 2.3%, while hosts were below their hard limit, so it was not kept.
- **Test.** `KnownBug.AtTheHardLimitSomeOfTheMostValuableAreRefusedToo`, expected to fail.
