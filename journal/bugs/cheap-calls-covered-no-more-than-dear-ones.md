# Cheap calls covered no greater slowdown than dear ones

- **Found by** an independent, model-run check: hosts at a budget of 0.3 turned twenty times slower for 0.3 s, and spent 1.06 of it. An earlier commit had given 1.04.
- **Cause.** The rule had not changed between the two. In a trace, each overspend was the spell's first call: 2.9 ms that took 57, where the room covered thirteen times. Calls were 1 to 3 ms long, so a run's result depends on which one the spell meets.
  But this ranker's calls cost about 40 µs by themselves, and were sized as if they cost 300.
- **Fix.** Under 300 µs, calls get shorter in proportion, down to half. The room is the same, so it covers up to 26 times.
- **Cost.** Such a ranker gets up to twice as many calls where the budget is low.
- **Test.** `WorstCases.CallsThatCostLittle*`
