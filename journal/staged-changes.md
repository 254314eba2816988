# Staged changes and trials of models

## The problem

An independent, model-run trial of the operators' commands found two things. A policy with `deadline_ms = 3` was in force everywhere in 0.4 s, and refused every request.
And a new model could not be tried: loaded on one host of four it drew 78% of the traffic, and a holdout of 5% at its depth became 99% of the traffic in 12 s. A holdout fixes its own users' depth, and bars nobody else from it.

The first is now [rejected by its forecast](bugs/a-forecast-outage-was-stored.md). This entry is about changes whose harm nobody can forecast. [The manual](../docs/staging.md) has the rules.

## Where the candidate lives

These options were reasoned about. Only the last was built.

| option | verdict |
| --- | --- |
| Some nodes get the new version first. | No. Every link passes a version on before more work, and a rollback would lower one. |
| The candidate is a second product. | It could differ in anything, even its baseline. But paces, shared calls, routes and learning go by product. An arm of 5% would start cold and fill its calls alone, so on accelerators a change of nothing would seem harmful. |
| **One catalog has the depths of both, and each arm is offered only its own.** | Chosen. Matchers, hosts and the planner see one product, and two equal arms are treated alike by construction. |

A caller's estimate could already leave depths out, and a request could already be shorter than its product's deadline. An arm is only those two things. Depths are matched by their stages, so a change that adds none keeps the layout, and with it all samples and receipts.
The price is that **the baseline, a scorer's cost and the learning settings cannot be staged.** Only the forecast guards the baseline.

Every hop confines work to its arm, and not only the gateway. A gateway that lags by a version would otherwise buy a model that the candidate has just enabled.
The same race let 3 requests past a pin in the first test that staged the end of one.

A trial is a staged change whose users bid a hundred times the mean value for one depth, through the code that steers the holdout. The draw of users, their buckets and the jackknife are the holdout's too.
We first steered exactly as the holdout does, along the way to the depth. Once the model's only host had died, its users then all stopped at the last stage on that way, and none got the other models. Now only the depth's own gain is raised.
Gateways find the model's hosts as they find a scarce product's, so during a trial a fleet of one product links as one of several does.

The rollout is a field of its product's table, so packs, signatures, backups and teams' rights needed almost nothing. The planner's steps go through the operators' desk, each conditional on the step that it saw.

## What is compared

| choice | instead of | why |
| --- | --- | --- |
| The second step keeps 10% of its region as the control. | comparing regions, or before with after | Regions differ in hardware and distance, and load moves. A fault meets both arms alike. |
| Lasting refusals in both arms roll back too. | only differences | The arms share hosts, so an overload shows in no difference. An unrelated outage can thus end a good change, which is the cheaper mistake. |
| A gateway counts a user once in 10 s. | every request | In Fennel's traffic one user sends 6% of all requests. |
| Gateways sum by arm and bucket of users. | the learner's samples | Those have no refusals, hold only the last 100,000 answers, and stop when learning is off. |
| Every coordinator sums all reports, and none stores them. | a stored checkpoint | Reports already reach all. A lost sum costs only time. |
| Confidence sequences. | fixed intervals | The planner looks twice a second. The margin is about 3.2 to 4 standard errors, and not 2. |
| Roll back if harm is sure and seems beyond the limit; pass if three times the limit is ruled out. | testing both against the limit | A change near the limit would then never end, and a harmless one would need nine times the traffic. |
| Each window of 5 s is also judged alone, at a risk that falls with its number. | only the whole step | Two good hours would hide 12 s in which every request is refused. |

## Measured

All figures are simulated: three regions of six hosts, 900 requests a second, users by a Zipf law, a share of 5%, steps of 20 s and the default limits. Times run from the command to the stored ending.

    TARIFF_SEEDS=30 build/tests/bin/stage_test --gtest_filter='*StagingSweep*'

| change | seeds | ending | seconds: least, median, most |
| --- | --- | --- | --- |
| deadline of 179 ms, which is harmless | 91 | 90 promoted; 1 rolled back by chance | promoted: 41.1, 42.4, 43.4 |
| deadline of 3 ms | 30 | all rolled back, for refusals | 2.5, 3.1, 3.7 |
| deadline of 40 ms | 30 | all rolled back, for worth | 2.5, 3.2, 5.9 |
| `medium` and `large` disabled | 30 | all rolled back, for worth | 2.5, 3.2, 5.1 |
| `rerank` disabled | 30 | all rolled back, for worth | 3.6, 7.7, 20.7 |

The first row was meant to have 100 seeds, and was stopped for lack of time. No bad change reached its second step. On made-up, skewed latencies with no true difference, a 95% interval that was read 300 times ever excluded 0 in 6 runs of 400.

### Wrong guesses

**We thought that plain means would do** (a25648f4). Values and gains differ so much among users that after 172 s the interval for worth was still 20 and 25% of the mean, on two seeds. The harmless change passed its first step on neither.
A gateway knows what each request could have been worth at best, whichever arm it is in, and that explains most of the spread. So each mean is now adjusted by regression on it.

**The first such covariate was not independent of the arm** (a734242c). It was read from gains that had already been confined to the arm. An arm without its best models then got nearly all that was possible for it, and seemed 13% *better* than the rest, with a margin of 4%.
Sweeps hid this, because the ranker's quality still rolled the change back. One test with steps of 10 s let it through.

| `medium` and `large` disabled | seeds | median and most seconds to roll back |
| --- | --- | --- |
| plain means | 1 | 22.8 |
| the faulty covariate, with one slope for both arms; found by quality | 20 | 8.8, 19.9 |
| the same with a slope for each arm | 20 | 8.1, 14.3 |
| the covariate taken before the arm is applied; found by worth | 30 | 3.2, 5.1 |

### What it costs a fleet that stages nothing

A request meets about ten tests of whether its product is staged, and carries no new bytes. Under Callgrind, the two new functions that it enters took 29 instructions a request over all hops, in a simulation of six hosts.
That leaves out the tests that are inlined. We did not time whole processes against the build before.

## What remains open

- A coordinator that restarts loses its sums, so a trial of weeks is as long as the asked coordinator's life. The figures at the end are stored.
- An outcome that is reported to two gateways counts at both.
- Where a trial's model is reached only by handoffs, 72% of its users got it in the first 3 s, and 94% afterwards, on one seed. We did not find out why the rest missed it.
- Only one fleet was swept. Accelerators with shared calls, and hundreds of gateways, are untried.
