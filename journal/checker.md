# Checking a run that no machine can hold

## The problem

The figures were first defined by a separate reference in Python, which is not in this repository. It holds a
run in memory at about 1.3 GB a million requests, and took 29 s for 200,000. The full fleet makes 225 million. It
also sees only what clients see and what hosts granted, so it cannot tell whether a host cut the right step, or
whether the operators' history was linearizable.

## One code path

There could have been a simple checker for one machine and a sampling one for many. Then the one that matters at
scale would be the one that is never compared with anything. So there is only the second kind: rows go into an
`Audit`, which keeps a summary that adds up, and a single machine is the case with one summary and samples large
enough to hold everything.

The awkward part is that some things are known only at the end, or on another machine: when a change came into
force, and which seconds were overloaded. So an audit never judges those. It keeps the least that lets the verdict
do so: refusals by second and by the fault that could explain them, and for each version or depth the latest
answer. One latest answer is enough to tell exactly whether any was too late.

## The optimum

It is a linear program with a few thousand requests a second, about 70 useful offers each, and 17 limits. Its dual
has 17 variables. Like pools in different regions are perfect substitutes, so the dual is kinked just where its
minimum is, and subgradient steps zigzag there. Cutting planes would cope, but need on the order of a hundred
passes; neither was built. What was built softens each request's choice to a log-sum-exp, adds a barrier for the
prices, and takes Newton steps while cooling both. The Hessian is a covariance that falls out of the same pass.
The barrier also disposes of redundant limits, such as a region's budget that equals the sum of its hosts'.

The true dual at the final prices is a bound whether or not the search converged, and the softened choices are an
allocation that nearly reaches it, which the tests use as a certificate. The same solver counts the baselines that
fit under overload.

| run | requests | checker | reference | worst 3 s, checker | reference |
| --- | --- | --- | --- | --- | --- |
| `steady`, simulated | 200,370 | 0.9975 | 0.9974 | 0.9941 | 0.9940 |
| `uneven` | 343,855 | 0.9935 | 0.9935 | 0.9893 | 0.9893 |
| `region_loss` | 480,004 | 0.9926 | 0.9926 | 0.9754 | 0.9754 |
| `version_skew` | 349,581 | 0.9890 | 0.9890 | 0.9379 | 0.9379 |
| `churn` | 550,481 | 0.9928 | 0.9928 | 0.9641 | 0.9640 |
| `overload` | 438,256 | 0.9646 | 0.9646 | 0.5539 | 0.5538 |
| `bad_estimates` | 400,299 | 0.9949 | 0.9949 | 0.9695 | 0.9696 |
| a short run on real processes | 70,078 | 0.9900 | 0.9900 | 0.9754 | 0.9754 |

Every other figure that both print agreed to 0.2%. These shares are of an early allocator; the point is the match.

## Sampling

At full size a summary has room for 60 requests a second from each machine. Four estimators, on `region_loss`
with 500 of each second's 5,000 requests, four draws each, against the whole run; root-mean-square error in points:

| estimator | the run | one second |
| --- | --- | --- |
| a uniform sample, with budgets and worth taken from it | 0.40 | 2.74 |
| a priority sample, by value | 0.34 | 1.94 |
| uniform, corrected by exact totals | 0.036 | 0.21 |
| priority, corrected by exact totals | 0.012 | 0.15 |

Values are heavy-tailed, so the guess was that sampling by value would be the main gain. It is the small one. The
large one is that every machine can cheaply total the exact worth and cost of its answers, and a good allocator's
answers are nearly the optimum's. So only the difference has to be sampled. That also means that the estimate is
best for a good allocator, and noisier for a poor one.

The same identity gives `--explain`: the distance to the optimum is each request's forgone surplus at the optimal
prices, plus the price of the capacity that bought nothing.

## Spend series

Windows of a region need its spend every 2 ms: 75,000 numbers for each region on a machine. Coarser steps would
blur a burst. Instead each step is rounded to a twentieth of the busiest one, and the remainder is carried to the
next, so a window's error is one unit however long it is, and the series compresses to a few bits a step.

## Mistakes

- Protocol Buffers' gzip stream takes the end of its input for the end of the stream, so a summary that was cut
  short still parsed. A test caught it. Summaries now go through zlib's one-shot calls, which check the sum.
- Host speeds were sampled each tenth of a second. Two random faults 20 ms apart left a speed that no sample saw,
  and honest answers looked uncovered by their grants. Fault edges are now sampled too.
- Of 60 random fault seeds, one took every router through two faults that each took a few. The checker blamed the
  fleet for 3,800 refusals. It now works from the victims, and knows when users had no way in.

## What the score is not

The optimum is not a strict bound. It pays each stage's mean cost, while a host learns a request's jitter from its
first batch and can stop the dear ones: on `steady`, answers were worth 0.4% more nominal compute than was
granted. Work also spills between seconds. Single seconds therefore reach 1.008.

## Ways, rather than hosts

The checker first counted a host as capacity unless it or both its matchers were down. Two faults that each take the acting
matcher, or a one-way cut beside a pause, leave no way although that holds. It now follows every way from users to hosts
through each stretch between two events, with the lab's own victims and cuts.

Two more rules excuse what no allocator could serve, and both are looser than judging by whole seconds:

- A part of a second that faults overload, by the same 10% rule. Only refusals within a deadline of it are excused.
- A restarted host that nobody could have told the current version. Hosts that stayed up while both their matchers restarted
  are *not* excused, since some other design might feed them.

Each has a test in which the same refusals fail once the faults leave a way. We expected many of the failing seeds to be the
checker's errors. The first two changes cleared 1 of 47: most of those runs had a real fault as well.

## It passed outages

Each excuse above was true, and together they passed a run in which every request was refused for ten seconds. The checker had taken
the product's own limits for laws: a restarted host *could not* know its version without the store, because ours could not. And it
excused any number of refusals under packet loss. In 240 seeds it passed 26,197 refusals.

| option | against it |
| --- | --- |
| Only the strict rules, everywhere | Random faults do take every router at once, so the runs that matter would drown in runs that nothing could pass. |
| Keep the excuses, and only report them | A scripted outage still exits 0, and nobody reads a figure of a run that passed. |
| Strict by default, with `excuse_outages` for random faults (chosen) | One more key, which a test could abuse. It shows in the scenario's file. |

Every refusal now gets exactly one cause, and each cause that does not mean "no way at all" has a limit. The first limit for packet
loss was the loss rate itself. In 300 seeds only one run refused anything under loss, and it reached 0.95 of that, so the limit
became a tenth of it. No existing fault test had leaned on the excuses that went.

We compared it with the Python reference on 350 generated scenarios of up to three regions, with up to four faults, two changes, and
costly or shared calls in half of them. Tariff, `simple` or `naive` ran each, and each run was judged again after one of 13 kinds of
doctoring, most often close to the edge of an event.

| of 700 runs | the reference fails it | the reference passes it |
| --- | --- | --- |
| the checker fails it | 343 | 38 |
| the checker passes it | 0 | 319 |

A hundred more on the rebuilt product, and twelve on real processes, agreed as well. The checker also named every figure that the reference named. Of the last 258 runs that the reference failed, the old checker passed 21.

Reading the two side by side found more than the outages did. The old checker sampled rankings, missed a gap in arrivals that was little
longer than its 2 ms step, took answers from hosts whose routers were all dead, looked for overlapping grants only where one began, and never
asked whether optional work had been granted as such. Computing every ranking again costs 0.7 s for 200,000 requests.

The generated scenarios found a fault of the checker too. It held a host to a lowered allowance at once, though a call that cannot be
interrupted was under way.

## Seeds that fail the stricter checker

From `tariff lab simulate scenarios/fleets --seeds 30001..30480 --no-scoring`, at 18823db:

| figure | seeds |
| --- | --- |
| `refused_without_cause` | 30015, 30019, 30061, 30075, 30125, 30135, 30179, 30191, 30205, 30221, 30229, 30243, 30277, 30297, 30301, 30307, 30311, 30315, 30317, 30324, 30349, 30357, 30373, 30397, 30405, 30420, 30421 |
| `refused_by_worst_pressure` | 30015, 30043, 30093, 30125, 30133, 30143, 30221, 30225, 30228, 30284, 30285, 30288, 30293, 30365, 30406, 30413, 30468 |
| `refused_by_worst_fault` | 30019, 30054, 30061, 30157, 30179, 30197, 30205, 30216, 30225, 30229, 30235, 30247, 30261, 30271, 30277, 30279, 30292, 30301, 30307, 30317, 30335, 30341, 30357, 30365, 30373, 30397, 30415, 30420, 30421 |
| `refused_by_worst_loss` | 30102, 30201, 30224, 30284, 30307, 30349, 30404 |
| `answers_with_stale_version` | 30178 |
| `optional_share_while_refusing` | 30201, 30219, 30277, 30301, 30307, 30357 |
| `hard_limit_falsely_named` | 30225, 30234, 30285, 30294, 30365 |
| `refused_in_brief_overload` | 30277 |
| `goodput` | 30476 |
