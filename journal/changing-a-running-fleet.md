# How an operator's change is made, and when it counts as in force

## The problem

Plans and operators' changes share one sequence of versions, and the planner writes whenever prices move. An operator
works through coordinators that may die or pause in the middle of a call, often during the very incident that calls for
the change. Four things could go wrong quietly: a retry is applied twice and undoes a colleague's later change;
`--if-version` fails because a plan came between; applying a file lifts an emergency pin; and the command says "done"
while half a region still spends the old budget.

The options below were weighed on paper unless they have numbers. Only the chosen ones were built.

## Making a change once

| option | why not, or cost |
| --- | --- |
| Edits are idempotent, so just retry | They are not. "Budget 0.8", lost reply, a colleague's "budget 0.6", retry: 0.8 wins although it was stored first |
| Always compare-and-swap from the client | An emergency `pin` would fail because somebody drained a host |
| Look the id up in the store's history | A range read of whole policies on each change, in a second transaction |
| **The last 64 ids ride in the version** | Under 1 KB in routers' copies, none in hosts' slices. The check and the write are one swap |

A bounded list forgets. So the command first reads the version, and sends it along: if ids newer than that have been
dropped, a retry fails as "may or may not be stored" (exit 5) and is not made again. Callers of the library who skip
that read are safe only within 64 changes.

A change that alters nothing still makes a version. Skipping the write would leave no receipt, and a copy of the request
held by a paused coordinator could then take effect after a later change.

`--if-version N` passes for any N from the last operator's change to the newest version. So the number from `status`,
`show` or `history` all work, and plans never cause a conflict.

## What a file leaves alone

Treating the file as the whole truth is simplest, and lifts a pin at the worst moment: when the fix is being applied.
"A key that is present replaces" still drops the drain of host B when the file lists host A. We merge: drains, floors and
the pin stay unless `--exact`, and the command prints each that it kept. The price is that deleting a floor from the
file does not clear it.

Budgets cannot be merged so, because every file states them, if only by default. At first the file simply won, and
applying last week's file lifted a power cap, with one line of diff as the only warning.

| option | why not, or cost |
| --- | --- |
| The lower of the two stays | A file could never raise a budget, and would seem to succeed |
| Remember what the file said when a command overrode it, and merge three ways | State in the policy that no file shows, and a rule for when to forget it |
| **Refuse a raise unless `--if-version` shows that the sender has seen today's policy** | One more flag on a deliberate raise; the error gives it |

Rollback is the client reading the history and applying what it finds, so coordinators have one write path.
It passes over changes that made no difference: a cut given twice used to leave `rollback` undoing only the second, with
exit code 0. Not storing such a change was the other way, but the write is what moves `--if-version` on, and so
fences an earlier change whose outcome is unknown.

## In force

Matchers report two things about a pool: the oldest version among hosts that they hear, and the version that every
host, heard or not, applied a whole window ago. The second is what the planner needs before it reuses an allowance. For
`--wait` it would be at least a second slower, and one dead host would block it for good. The first alone is wrong when a
matcher is silent, since it may be feeding hosts that the other cannot hear. We use the first when both matchers report
or no host is missing, and otherwise the second.

That overlooked one case. Drains and pins act in the matcher, so one that is cut off together with a gateway goes on
feeding a drained host, though the host has the new version from the other matcher. Waiting for every silent matcher would
let one dead standby block every `--wait`. So a silent matcher counts as having the oldest version of any gateway.

On the demo fleet (49 processes on one busy 32-core AMD EPYC machine, no delay between regions), ten runs each:

| command | least | median | most |
| --- | --- | --- | --- |
| `tariff price clear`: stored | 60 ms | 72 ms | 85 ms |
| the same with `--wait`: seen to be in force | 307 ms | 467 ms | 727 ms |

Most of the wait is the half second between matchers' reports.

## Warning of a cut that will refuse

New users cut a budget to below the baselines' cost, and learned of it from the refusals.

| option | why not, or cost |
| --- | --- |
| Ask, or refuse without `--force` | A power cap is cut in a hurry, or by a script, and must go through |
| Compare with the baselines' spend in status | One more call before an emergency cut, and in an overload spend understates demand |
| **Work it out from the state that the command has just read** | The plan already holds demand and each class's baselines a lane, for deep cuts. It is as old as the last plan |

On the demo fleet, a cut to 0.1 foretold 33% refused, and status then showed 35%. Simulated with one of three regions
dead, cuts to 0.1 and 0.14 foretold 32% and 5%, and cost 32% and 4%; one to 0.17 gave no warning, and cost 0.8%. The first version
took the planner's reach of 0.7 deadlines, and warned of refusals that never came: gateways go as far as 0.875 when they must.

The same sum, over allowances in place of budgets, catches a second surprise. Under a budget of 0.25, the planner gave six
`gen3` hosts everything and six `gen1` nothing. Simulated at 300 requests a second, seed 1:

| what is done to `gen3` | refused, one region | with a second region 40 ms away |
| --- | --- | --- |
| drained at once | 60 | 0 |
| removed from the policy | 158 | 0 |
| drained one every 2 s | 0 | not run |

The allowance cannot rise on `gen1` before `gen3` has confirmed its fall. Keeping drained hosts at work until it has moved
would close the gap, but a drain is also how one stops a host that gives wrong answers. So the drain stayed prompt, and warned, until it [learned to hand over](bugs/draining-the-funded-class-refuses.md).

## What it costs

Every node validates every version in full. We expected to need a cheaper path for plans, which leave the policy alone,
and did not: `tariff-bench --benchmark_filter='Validate|ProposeBudget|FleetStatus'` on the same machine, for 30,000 hosts
in 300 cells and 4,000 gateways, three runs:

| work | who | µs |
| --- | --- | --- |
| validate the policy | each router and coordinator, each version | 162 to 222 |
| validate a slice | each host, each version | 4 to 7 |
| turn a request into the next policy, with its diff | one coordinator, each change | 1,180 to 1,290 |
| status from 4,600 reports | each coordinator, each second and each scrape | 870 to 1,660 |

## What we got wrong

- **Spend over half a second is not spend over a second.** Status showed a five-host region at 106% of its budget,
  since hosts may spend unevenly within their window. And a cut from 0.9 to 0.5 drew a spike to 175% on the live
  page: old spend over the new budget. Matchers now report spend over two seconds, and the page draws it against the
  loosest budget of that time.
- **Status blamed demand for two seconds after every raise,** for the same reason: old spend under the new allowance. It now
  says "settling" for 4 s after a change. It also blamed demand at 0.83 to 0.87 of a tiny allowance, where a raise tripled
  the spend, so 0.8 now counts as spent.
- **Four reports are not two seconds.** Matchers report early when demand leaps, so the window shrank just when hosts ran ahead
  of their pace. The page drew 135% at the demo's start, and simulated leaps showed up to 1.12. By time, they show up to 1.04.
- **A resting class's price drifts anywhere,** since nobody pays it: 39 where the others' were 0.2. It swamped its region's mean.
- **A silent region spent 0,** on the page and in the metrics, just when it may have been serving behind a partition.
- **JSON from Protobuf lists maps in a random order,** so the same policy printed differently on each run. It now goes by
  way of deterministic bytes.
- **An address could hold any printable character.** The fuzzer found within a minute that one with an apostrophe was
  valid, and was then written with an escape that TOML lacks, so `policy show` printed a file that could not be applied.
- **`explain` blamed the deadline on an idle fleet.** Once a job had gone down one path, the steps that the price had
  turned down were out of reach, and the next plan forgot why. The test of floors against explanations caught it.
- **Two layers exported one metric name.** Prometheus's own checker passed the repeated series; a test of ours now looks.

## A cut that adding hosts lifted

A budget was a share of the hosts in the policy. Under `tariff budget 0.4`, raising a cell from 4 hosts to 12 tripled it, with no host
started and nothing said. Refusing such a file without `--if-version` would have been the smallest change, but the manual has every careful
operator pass that flag. So the file is applied, and a divided budget is kept at its lanes, as a drain is kept. That needed budgets in
lanes, which an autoscaled fleet wants anyway.

## Hosts without numbers

An allowance belongs to a number, and a matcher without its partner feeds whoever has that number on its own link. So two processes under
one number can spend it twice, and the matchers must agree on who has it. Remembering each holder fails once a matcher restarts. Giving such
hosts only loans would stop them all when a matcher fails. So a number is a lease of 10 s, granted by both matchers and renewed by either.
The price is that wait, after a host's death or a matcher's start, before the number can be given out.
