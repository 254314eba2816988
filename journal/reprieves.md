# Reprieves: when a deep cut binds

## The problem

A cut is due 2 s after its acknowledgement. Until then the old budget counts, so a refusal is wrong; from then on the new one
does. Where the new budget is below the baselines' cost, hosts must switch within a few tens of milliseconds of a moment that
happened on another machine's clock. Baselines keep their old allowance until then, which is the *reprieve*.

[The first versions](allowances.md#several-cuts-late-cuts-and-raises) gave 1.7 s from when a node heard of the cut, less a guess
at how late it heard. Each guess mended one case. When a whole region was cut off for a moment and the planner then died, a second
still held up to 2.5 times the budget simulated, and 3.3 times on real processes. The guesses also took any outage for lateness.

## Options

| the reprieve is timed from | never late | never early |
| --- | --- | --- |
| nothing: there is none | yes | no, by over a second |
| hearing of the cut, less a guess (36ff364) | no | no |
| a second version that ends it | no: it needs the planner and the store | yes |
| a time of day in the state | only with synchronised clocks | the same |
| the last read of the store that lacked the cut | yes | by half a second, or by the length of an outage |
| **that, and then the operator's receipt** (a576b78) | yes | by a trip or two, unless the receipt is lost |

Each node keeps one fact for each cut: a moment on its own clock before which the cut was not acknowledged. There are three
sources, and each is sound by itself, so the latest always wins.

- A linearizable read that began at that moment found an older version.
- A coordinator sent its response at that moment, and the operator sent it back to say that this was the response that it took.
  The coordinator cannot know that alone. It may have been paused while another one answered the operator's retry.
- A neighbour says so. The sender converts the moment: no message arrives before it is sent, so the stamps that it has seen give
  the least that the receiver's clock can read. That holds however long the news then waits in a buffer.

News is passed on at once, and so precedes the version on every link. A cut of unknown age has no reprieve. That removed the
host's guess, the matcher's guess and the planner's own clock, and let the reprieve grow to 1.95 s.

## Measured

Simulated, on new seeds, judged by an independent checker. 120 runs aim one fault at the moment of a cut to a third or two thirds
of the baselines' cost. Most kill or pause the planner or the store's leader before the cut is due.

| | before (1726b70) | after (dfdd14a) |
| --- | --- | --- |
| runs over a budget | 2 | 0 |
| runs that refuse without cause | 37 | 2 |
| those refusals | 11,842 | 533 |

In both of those that still refuse, every router was down for 1.3 s. In 24 runs whose faults often take all of a region's coordinators or routers,
refusals without cause fell only from 33,408 to 26,142. Nearly all are of the first kind [below](#what-no-system-can-do): with 0.99 for each
fraction of 1, 720 were left. Seven of those runs also have a goodput of 0.52 to 0.89. In the four that we read, hosts had been cut off, or the planner was
absent or still moving allowances to the classes that are best at baselines.

Without the receipt, 5 of the 48 runs with an outage or a region cut off refuse early, 2,212 requests in all; with it none does.
With no fault, one region refuses this many of 900 requests a second before the cut is due:

| budget over the baselines' cost | 1/3 | 1/5 | 1/10 | 1/20 |
| --- | --- | --- | --- | --- |
| 1.7 s from hearing | 26 | 131 | 208 | 247 |
| 1.95 s from the receipt | 0 | 0 | 3 | 32 |

Seven such scenarios on real processes: before, one spent 3.27 times its budget and three refused 49 to 710 early; after, none, though in one run the cut never
came due.

Wrong guess: that the clocks were the whole of it. With sound times, 17 of the 120 still refused, most from the moment of the
cut. The planner had ended the reprieve because the baselines seemed to fit, when it had merely missed reports, or saw no live host
and so no load. It now judges by the recent peak of demand, and takes no load for no evidence.

## What no system can do

Say that the baselines cost twice the new budget, and deadlines are short.

- **Wait for coordinators that are down.** The checker lets the 2 s wait while a fault has `fraction = 1` of a region's
  coordinators, and not at 0.99. With two coordinators those are the same run. One verdict needs half of the requests refused from
  2 s, and the other needs none refused until the fault is nearly over. We keep the ceiling.
- **A cut that is soon raised again.** If it is due at 6.3 s and the raise comes at 7.4 s, both whole seconds count the looser
  budget, so no refusal has a cause. Yet the window from 6.3 s may hold only half of the baselines.
- **A raise at 14.99 s.** Second 14 then counts the looser budget, so refusals must end by 15.00 s. No quorum across regions is
  10 ms away, and spending on a raise that is not yet stored would break the budget if the write failed.

## Slow raises

A raise out of overload took up to 1.4 s among seven distant regions. In an overload the planner writes back to back, so the
change's first write nearly always loses. The coordinator waited for the store to say so, and sometimes read again. It now writes
again as soon as it sees the plan that won (553d0ed). Over 42 raises each, in three alternating real runs on a busy machine, the
median was 0.67 s before and after. Those over a second fell from nine to three, and the slowest from 1.75 to 1.13 s. A trace shows what is left: the rest of one plan's
write, and then one write of 0.2 s or more. Handing the change to the planner would save at most a trip, and tie changes to its
health; it was not built.

A raise also waited for the planner in a region that the last plan showed as stranded, and for classes that it had closed. One that
leaves nothing to divide now reaches every pool at once.

## Why they were deleted

All of the above served one rule of the checker: that a refusal is wrong until the cut is due. The promise is a ceiling on spend, and says
nothing of the kind. To keep that rule, a fleet spent up to three times an acknowledged budget for 2 s, on purpose. A cut now binds as it
arrives. Cut times, receipts, the second allowance for baselines and the planner's step that ended a reprieve all went, about 450 lines.
ca59129 is the last commit that has them.
