# A host whose ranker had died kept its allowance

**Found by** an independent, model-run check of budgets.

**How it showed.** Of two hosts under a divided budget, one lost its ranker. 21% of requests were refused at the other's hard limit, without end.

**Cause.** The host went on saying that it served, so its matchers never lent its share.

**Fix.** A matcher benches a host that has failed every request for 0.2 s, if it can lend and some other host's ranker works. The host gets
a part of its share back every few seconds, and is benched again at its first failure. If that lasts, the planner counts on other hosts.

**Test.** `AbleHosts.AHostWhoseRankerHasDiedLendsItsShareUntilThatIsBack`.
