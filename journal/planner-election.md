# Electing the planner

## The problem

One coordinator plans. Safety is free, since a plan is a compare-and-swap on a state that names its planner. What
needed design was a takeover within two seconds that does not turn into a duel when links fail one way.

## Options

- **A lease in the store.** It costs a write every second or so, and says only that the planner reaches the store,
  not that it hears the fleet. Not built.
- **Silence on the coordinators' own links** (chosen). They already talk four times a second. Each says which
  planner it hears, so one bad link starts nothing. Candidates go in order of name, half a second apart.

That leaves two groups that reach the store and not each other. There, a plan from a planner that cannot be heard
is proof that it lives, and the other side waits unless it hears more coordinators. The planner writes every 20 s
while it misses anyone, so the proof keeps coming.

## What went wrong

The first version (75f8260) remembered when it had last heard *a* planner, not *this* one. A coordinator that had
just been deposed had heard itself a moment ago, so it took the new planner's silence for death. The test with a
one-way cut between two halves saw 131 takeovers in 100 simulated seconds. With the memory tied to the planner's
name, it sees at most one.

Operators' changes had a like fault, found on real processes. After six seconds without a store, changes took 20 s
or more to be acknowledged. Operators had moved on to other coordinators, each coordinator still worked through the
abandoned copies, and they aborted each other's swaps. A coordinator now drops a change when its caller hangs up,
and swaps on the newest version that it knows without reading first.

## After a restore

Under a divided budget, a restore refused every request for 1.6 s. The restored version must give no allowance, since the lost ones may have given the whole budget to any hosts.
But the cells confirm that in about 0.1 s. The rest was waiting for a planner: half a second for one that the state does not even name, and 1.5 s for a new coordinator's counts of demand.

Now every coordinator stands at once if no planner is named. The warm-up ends as soon as every cell is heard, if holds leave some region with no allowance at all.

| refused, one run each | before | now |
| --- | --- | --- |
| simulated, with the coordinators running: seconds of traffic | 0.52 | 0.04 |
| simulated, with all of them restarted | 1.58 | 0.33 |
| real processes, restarted, a deadline of 400 ms, at a load above 100: requests | 514 | 1 |

We did not build a restore that leaves each host the lower of its old allowance and the backup's. A silent host may have missed the version that lent its allowance out, so it
would not be safe. On 150 new seeds of random faults, which have no restore, refusals and the share of optimum were the same in every run.
