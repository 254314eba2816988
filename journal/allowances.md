# Allowances that fit under any mix of versions

## The problem

A version reaches hosts at different times, and some not at all. If one version moves budget from A to B, and B
hears first, the fleet overspends. So lower first, see it confirmed, then raise. The open questions were what to
remember, how to cut, and what to do with silence.

## What to remember

- **One ceiling for each pool**, as first sketched. Dropped on paper. Each new lowering pushes the version to wait
  for forward, so frequent plans never free anything. It also cannot describe a host that moved or was removed,
  because its pool is gone.
- **Holds by range of hosts** (chosen). Each lowering leaves the old grant in the plan with the version that ended
  it. A sweep over the ranges gives each host's highest claim. A pool keeps at most four holds, and further ones
  merge upwards. The ceiling is convex in the allowances, so the largest safe part of a raise comes from two
  sweeps and no search.

The property test does not trust the holds. It keeps every version, and works out from the confirmations what each
host may be spending, through random budgets, moves, renames, exclusions and restores. It found one real fault, on
seed 69 of 100: a restore gave uncapped regions the whole host budget while removed hosts still held theirs.

## How to cut

An operator's cut applies in its own version, with no planner. The first design scaled every allowance alike. Under
a cap that is the wrong place to cut: the planner then took lane time from old hardware to give back to new, and
what it moved sat idle for two more seconds. After a region's cut to 50%, that region spent 36%.

| `version_skew`, simulated, one seed | share of optimum | worst 3 s |
| --- | --- | --- |
| scale all alike (7796ca1) | 0.987 | 0.894 |
| regions alike, cheapest class first in each (60c28aa) | 0.990 | 0.937 |

That still cut a region that was already short, under a cap of its own, as hard as the rest, and it spent 80% of its
budget until the planner undid that. Dear regions are now spared, as far as a further 15% from the others allows.
That took the worst 3 s from 0.939 to 0.946, and the least that a region spent from 0.80 to 0.98.

Cutting the fleet's cheapest classes regardless of region was not tried: it would change regions' capacities under
routes made for the old ones. What remains of the dip is mostly the score's own rule, which lets the optimum spend
the old budget for two seconds after a cut.

## The optimum is fragile

Wrong guess: that a floor of 0.1 for each host was enough. In a fleet of one old region and one new, capped at 55%,
the planner gave the old one 27%, exactly as the optimum does. Then the new region died, and took its allowances
with it. The survivor could not serve the baselines and refused 1.9% of the run's requests. Each region now keeps
enough for its part of the baselines after the loss of any other. Refusals fell to none. The price is about three
points of the optimum in that fleet while nothing is wrong (0.95 to 0.92). In Fennel's own mix the reserve is far
below what each region gets anyway. A reserve that followed demand exactly made nearly three plans a second out of
noise (128 in 45 s); letting it stand anywhere from 1.3 to 1.55 times the need, and spacing follow-up steps, left 40.

## Silence

A host that both matchers find silent can be excluded, since nobody feeds it. A silent region frees nothing, as it
may be serving its own users. For a removed cell whose matchers never confirm, a timeout was considered and
rejected: it would be silence freeing an allowance. The operator says so instead, with `retired`.

## When the baselines do not fit

The minimums that protect a fleet in good times cost answers in overload. Under a region budget of 0.3, old hardware
kept 0.1 a host, a seventh of the budget, at the dearest baseline. Under a fleet budget of 0.047, the reserves held every
region at its even share, so nothing could move to the class with the cheapest baseline. Both now give way. Goodput,
simulated, one seed each, with the changes to admission in [meters](meters.md):

| run | before | after |
| --- | --- | --- |
| `overload` with region budgets of 0.3 and its rates cut to match | 0.955 | 0.996 |
| three regions, fleet budget 0.047, hosts and routers failing | 0.801 | 0.917 |
| three regions, fleet budget 0.115, classes only 9% apart, likewise | 0.929 | 0.916 |
| one region, budget 0.038, four of its five best hosts silent for 3 s | 0.872 | 0.872 |

Wrong guess: that they should give way early, at a load of 0.9. What moves is idle until its hold ends, and a fleet that
had just fitted its baselines refused 45% of a second's requests. At 1.0, noise in demand did the same. They give way at
1.1, where the fleet is refusing anyway.

Unrelated changes move the last three rows by up to 0.02.

The last row stayed below 0.9, and we put that down to the rule above. That was wrong: see the next section.

## Allowances as rates

A hold lasted a window and more, because the old spend had to leave the giver's trailing second. But the taker's window
is empty over that same second. If each window may hold only what *accrued* during it, the sum fits as soon as the rates
do, and the only wait is for work that the giver did ahead of its pace.

| option | outcome |
| --- | --- |
| a cell-wide meter in the matcher | On paper. Two matchers may be active, and a standby cannot tell a dead owner from a cut-off one. |
| loans inside a cell, set out by the plan in advance | On paper. It needs a lease from both matchers on each host, and still waits out the window. It would work without a planner. |
| rates, through the planner (chosen, ee264bf) | A move idles budget for 0.1 s, for 1.5. A silent host's is lent on after 0.7 s, for 2 to 3. |

A silent host cannot say how far ahead it ran, so all work may lead its pace by 0.4 s at most. Simulated, one seed each;
the last column has all of the changes on this page:

| run | before | rates alone | now |
| --- | --- | --- | --- |
| goodput: one region at 0.038, its best hosts silent for 3 s | 0.872 | 0.954 | 0.987 |
| goodput: one region at 0.059, 40% of hosts paused | 0.887 | 0.986 | 0.963 |
| goodput: two regions at 0.066, hosts cut off and routers paused | 0.803 | 0.902 | 0.911 |
| refusals: 20 hosts at 0.4, half cut off for 8 s | 208 | 0 | 0 |

Two overspends appeared on the way, both in a test that pauses full hosts for about as long as lending takes. A host must
give up what accrued while its allowance was lent out, and first judged that by how long its lane had been idle. A pause in
the middle of a batch made it look busy, and the region peaked at 1.18. It now counts from the deadline of its last work.
Then a stale raise of 10^-12, read after the pause, pinned the later fall to the present: 1.07. A fall now undoes such raises.

## Closing a class

Under tight caps the largest loss was the 0.1 that the worst class kept. We had expected it to be small allowances on
many hosts. Changing the fleet of `steady` told the two apart (simulated, share of optimum):

| fleet budget | as it was | same lanes, no gen1 | and on about half as many hosts | built: gen1 closed |
| --- | --- | --- | --- | --- |
| 0.3 | 0.944 | 0.978 | 0.979 | 0.982 |
| 0.2 | 0.759 | 0.909 | 0.933 to 0.946 | 0.915 |

So a class may now get nothing. Concentrating within a class is not built: it pays only where baselines take most of the
budget, and there it makes each failed host dearer. Closing has that cost too. In one random run of five hosts, the open
ones died with a matcher, and nothing was served for 3 s.

Wrong guess: that a very small allowance is merely useless. A class left at 0.004, one step short of closing, wound its
price up and took the cell's share to 0.21 for five seconds. A close now always completes.

## A cut below the baselines' cost

A cut is due in 2 s, and hosts refused after 0.7 s, while the old budget still counted. Delaying the whole cut was
rejected: optional work can stop at once. So only baselines keep the old allowance, at first for 1.7 s ([today's rule](reprieves.md)). The planner ends that at
once if they fit. Each host also ends it by its own clock, and takes none if it was out of touch. Four runs that each had
hundreds of refusals without cause have none.

A cut that misses a region leaves its old allowances counting. Making up for all of that elsewhere starved the survivors
just when they had its users, and what was taken could not be given back. Their allowances now make up for 5% at most, and
[withheld depth](bugs/a-cut-that-missed-a-region-overspent.md) for the rest.

## Several cuts, late cuts and raises

The first reprieve had one clock, which belonged to the operator's last change. Random runs of deep cuts, raises and faults
(simulated, 64 seeds) and cases reduced from them showed four faults:

| fault | before | now (76b3e8a) |
| --- | --- | --- |
| The same cut again after 0.3 s ended the first one's reprieve. | 486 refused early | none |
| Half of the hosts were paused for 0.5 s across a cut, and the planner died. They timed the reprieve from when they read it. | 1.5 times the budget in a second | 1.04 |
| Both matchers restarted across a cut, and the planner's end of the reprieve waited for its next solution. | 1.23 times the budget | 1.046 |
| A raise out of overload waited 0.5 s for the planner. | 156 refused after it | 13, all before it was acknowledged |

Each hold now names its cut, and every host and coordinator times each cut by itself. We had taken "it has had work within a
deadline and 0.4 s" to mean that a host was in touch, but the margin is only 0.3 s. A host now dates a cut from its last work.
Sending the cut's age along with each version would be exact, but needs every hop to keep it; it was not built. Of 90 runs with
one to three faults across a deep cut, none passes 1.05.

A longer reprieve was considered and not built. With 1.7 s, one region whose budget is cut to a tenth of its baselines' cost
refuses 256 requests in the last 0.3 s, at a third 14, and at a half none. But each 10 ms that a reprieve overruns adds 9% to a
second's spend at a tenth, so the margin stays.

34 of the 64 seeds still refuse outside what counts as overload, against 38. In those that we read, hosts had died at the cut, or
round trips took most of the deadline, or no system could pass. In one, a cut to 0.022 is due at 6.26 s and a raise comes at 7.4 s.
No whole second is overloaded, yet the window from 6.3 s may hold only a fraction of the baselines.

Keeping a reprieve while the coordinators are down was rejected. A host cannot tell that from being cut off from coordinators that
are up, and then the cut is due.

A fifth fault was found from outside: matchers that heard of a cut late fed their hosts meanwhile, and a second held 2.07 times the budget.
Taking the matcher's own gap off the reprieve (36ff364) mended that, made 15 of 420 runs refuse early, and still missed coordinators that were
late. Cuts now [carry their age](reprieves.md) after all.

## Killed hosts

Lending takes two writes: one excludes the host, and one raises the others once that is confirmed. Both came after 0.6 s of
silence. A closed link now counts as silence after 0.2 s, so the first write overlaps the wait for the host's last work. With 40% of
30 hosts killed twice under a fleet cap, in four simulated layouts, refusals fell from 1,894 to 1,292 and ended about 0.2 s sooner.

Paused hosts gain nothing, and the wait itself is the price of the 0.4 s lead. With half of six full hosts silent for 0.5 to 1.2 s
of every 1.9 s, goodput is 0.88. A shorter lead would raise that and make bursts of baselines dearer; it was not measured.

## Hosts that return

When half of a capped region's hosts came back, the others were cut from 0.8 to 0.4 at once, and the region ran on half
its budget until that was confirmed. Now a step takes only about a fifth of the budget, and hosts are let in one by one
as room appears. With 20 hosts at 0.4 and baselines at 56% of the budget, refusals at the return went from 35 to none.
The first try counted lane time under a hold as room, so each step allowed the next at once and nothing changed.

That rule covered only returns. Closing a class idled as much, so one limit on every step has replaced it.

A cell whose hosts were all silent had them all excluded, though under a region's cap nobody could borrow the allowance.
When they returned with the coordinators down, everything was refused for 7 s. Such a cell now keeps enough for baselines.

Later work on silent and returning hosts is in [lending](lending.md).
