# A batch that reported its clicks before its zeros ended all depth

**Found by** an independent, model-run check of the clients and connectors.

**How it showed.** 8,000 outcomes came over 8 s, clicks first. A model in which depth added nothing won, and none of 2,000 requests got depth. Status gave
a lift of +295% where the truth was +200%.

**Cause.** The order of arrival passed for time. The levels of its spans explained the outcomes whole, and the turn from clicks to zeros was taken for a
change, which dropped the clicks.

**Fix.** Guidance carries the learner's clock, and gateways stamp receipts with it, so no wall clocks need agree. `learn/window.h` orders and drops
samples by that time. That alone would move the bug: while the zeros are on their way, the latest answers are all clicks, and for good if zeros always come
later. So a round leaves out the answers past the last late report, if neighbouring answers show that lateness goes with the outcome, and an unlikely
run of equal outcomes at the end. Both wait no longer than twice the lag of the reports. If zeros trail clicks by more than the whole window, arrival
is the only order in which they meet, and is used.

A [watermark](outcomes-whose-delay-depends-on-them-spoil-the-gain.md) has since replaced those rules.

**Cost.** 10 bytes a receipt. One without a stamp of this planner (from 0.2.0, or from before a restart) counts, at a random place in the last ten minutes.
Such outcomes cannot show a sudden change, and nothing is held back for them, so the lift is off until their batch is whole.

**Test.** `ReportOrder.*` and `Window.*` in `tests/learn/report_order_test.cc`.
