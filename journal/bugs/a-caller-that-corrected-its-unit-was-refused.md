# A caller that corrected its unit was refused for good

- **Found by** an independent, model-run check of costs, on real processes. 0.3.0 had the first fault too.
- **How it showed.** A caller stated seconds, and then true microseconds. All of its requests were refused for the 20 s watched. And two rises of a thousandfold refused about 40 requests, where 0.3.0 refused 3.
- **Cause of the first.** The gateway's probe read the statement in the former unit, as 10 s an item, which no one-lane host can risk. So nothing ever measured it.
- **Fix.** A lasting statement that has risen over 64-fold, to within eight times the usual cost in microseconds, is read as a new source's is.
  The cost: a caller in milliseconds whose every request truly turns that much dearer for 0.4 s has one item metered too low. To read every rise in the lower of the two units would do that at any such rise.
- **Causes of the second.** The matcher's probe should end it with the second request, but a busy host refused the probe, and each refusal held up the next for 0.33 s.

  | fault | fix |
  | --- | --- |
  | The probe was planned at a quarter of its time, 45 ms, which depth does not leave. | It is planned by the policy's figure. |
  | Its first item had to fit at once. | It may wait for one patience. |
  | The statement was that item's mean, so a call that cannot be stopped waited for ten times as much room. | It is the item's upper bound. |
  | The false statement also set the bound of its later calls, which then held one item each. | They go by the plan. |
  | Those calls taught the host's pace: in one test a factor of 0.04, and a fixed part of 5 ms for 0.5. | They are judged by the statement, and so left out. |

  These were measured together, and not each by itself.
- **A wrong guess.** A plan of a quarter of the meter's room passed the host's test, and still refused 17 real requests. A first attempt must fit within a patience, not within its deadline.
- **Measured,** on two real hosts, of 1,434 requests. Two thousandfold rises at 0.3: at most 0.1% refused in three runs, from 2.6 to 2.9%. Seconds to microseconds at 0.9: 1.4%, from 83%.
  One rise at 0.1: 1.7%, as before. Those two wait 0.4 s for the gateway's probe, which is a known issue.
  Beside truly dear requests, 0.9 to 1.2% of sound ones were refused, where it was 0.3 to 0.5% (0.3.0: 1.3 to 1.6%), probably since more of the dear ones are now probed.
- **Tests.** `HostProbes.ACallerThatCorrects*`, `HostProbes.ABusyHostProbes*`.
