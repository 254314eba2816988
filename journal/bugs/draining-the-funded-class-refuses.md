# Draining the class that holds a divided budget refuses baselines (still open)

**Found by** the project's own tests. An independent, model-run check of clients' records repeated it on real processes.

**How it shows.** All of a budget is with the fast class, which is drained. The slow class then needs 80% of it for the baselines.

**Causes.** The matchers lent the drained hosts' shares, and the planner then took them all at once, loans and all. It also reckoned the load
as 0, since no live host had an allowance. And a drained host's share lies idle for the rest of its lease, 0.12 s.

**Fix, in part.** Borrowed shares now move in steps that the baselines can spare. The idle lease remains. Only feeding the drained hosts
while their shares move would close it, but a drain is also how one stops a host that gives wrong answers. The command warns of it, and
draining a few hosts at a time avoids it.

**Test.** `KnownBug.DrainingTheClassThatHoldsTheBudgetRefusesForAMoment`.
