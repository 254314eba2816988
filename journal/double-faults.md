# Double faults under leases

**The problem.** [The check of leases](judging-leases.md) found outages that cells did not have. In each, a matcher or some hosts fail along with the control plane, or with each other.
What closes most of them is rules 10 to 12 of [budget/](../src/tariff/budget/README.md), and 6 and 7 of [membership/](../src/tariff/membership/README.md). Figures are simulated unless they say otherwise.

## Each change's own gain

| change | fault | refused before | after |
| --- | --- | --- | --- |
| Rolls | A matcher dies with the planner. | 1,904, and its floor was stranded | 409, during the takeover |
| Vows | All hosts restart, with no coordinator and no cap. | 3,001 | 38 |
| Assurances | All matchers restart, likewise. | all | none after 1.5 s |
| The spread | A matcher dies with half of its hosts, under a cap of 0.2. | all, for 15 minutes | under half, once its lease has ended |
| Escrows of 2 s while a planner answers | A region's hosts all die, under a cap of 0.2. | 379 and 404 after the third second | 0 |
| The same | A matcher dies 2 s after three of its ten hosts. | 201 | 0 |
| Withholding, in place of lower leases | A region misses a cut, and then dies with the planner. | 66 | 0 |

On real processes, on two cores of a busy machine, the first row refused 448 and stopped for 1.5 s, and the second refused 130. In one simulated run each, `dark_restarts` has 0.924 of the optimum,
`deep_cut` 0.993 and `routers_lost` 0.991, and `capped_churn` a goodput of 0.999. Those are within 0.002 of what they were.

**Random faults gain nothing that we could measure.** These are the seeds of `scenarios/fleets` between 520001 and 520325 that there was time for, and others with `--churn`. The builds also differ by unrelated changes.

| | before | after | after, with churn |
| --- | --- | --- | --- |
| seeds | 53 | 53 | 39 |
| that fail the checker | 18 | 20 | 8 |
| refused without cause | 34,241 | 36,782 | 18,312 |
| share of the optimum, mean | 0.783 | 0.788 | 0.774 |

None overspent or reverted a version. The large outages that we read restart every coordinator, which loses the rolls, or make a first cut while no host is heard. That cut divides the cap evenly among all matchers,
most of which have no hosts. Seed 520079 has such a cut, and went from 16 refusals to 9,295. Its refusals begin before the cut, and are not traced.

## A matcher dies with the planner

The new planner lacked two facts: which hosts the matcher had, and how large its lease was.

| who could keep them | verdict |
| --- | --- |
| An heir, to whom each host's piece of the floor is willed | Built, and not kept. See below. |
| The store | On paper. Each start of a host would be a write, and none could be admitted while the store is down. Names in place of processes would mend that, but default names change at a restart. |
| The hosts, in their escrows | On paper. They know nothing of a host that was admitted a moment ago. So after a restart of all hosts, the new ones would wait for the old ones' escrows, or depend on the planner for as long. |
| A majority of coordinators, with every grant | On paper. It adds a round trip between regions to each failover. |
| **A majority of coordinators, for each region and by host process** | A failover changes neither a region's share nor its processes, so it waits for nobody. A new host, and a share that moves between regions, wait for one round trip. |

**Wrong guesses.** We gave a roll's share a margin of 1%, to save messages. Where floors fill the cap, the successor then found no room, and admitted nobody. We also meant to let a new planner admit hosts
wherever a matcher could prove its share by the hosts that it still had. But that proof exists only where those hosts can already spend all of it.

### Heirs

A matcher willed each host a piece of its floor, which the standby could sublease without a planner. It took about 700 lines of the product and three rules, with 11 parts in Spin.

| seeds 530001 to 530060 of `scenarios/fleets` | before | with heirs |
| --- | --- | --- |
| that fail the checker | 18 | 18 |
| refused without cause | 6,637 | 10,078 |
| share of the optimum, mean | 0.809 | 0.820 |
| the most gained, and the most lost | -0.06, 0.51 | 0.42, 0.26 |

Heirs win in one way. A matcher that died with every coordinator cost no request in 20 runs, where rolls need a takeover, and do nothing while nobody can plan. But the new planner still stranded the dead matcher's floor, so rolls
were needed too. An heir that died with some hosts stranded their pieces though a planner ran. A restore could forget the heir, and spend its pieces twice. Five fault tests began to fail, and were not traced.

## A matcher dies with some of its hosts

The planner cannot tell that from a matcher that is cut off with those hosts. That matcher cannot tell it from the death of the planner and of its other hosts. So **whatever `k` hosts may spend without a planner
is stranded when `k` hosts die with their matcher.** Only the word of another matcher could separate the cases, and a restarted one has none to give.

It was the whole floor, as far as their lanes could take it. It is now their even part of the *lease*. Under a loose cap a floor is about 0.4 of the lease, so a third of the hosts still keep all of it without a planner.
Under a cap that floors fill, both faults cost the dead hosts' part. **That is a loss for the second,** which cost nothing before. We took it because the first is the death of one machine, and was total.

**A wrong guess.** The spread first bound the lease too, which would free it in 2.6 s and not 6. But hosts that died just after the planner then idled 7% of the lease, and a takeover leased 0.998 and not 0.999.

## How long an escrow lasts

An escrow's term is both the time in which a matcher may restart without a planner, and the time that dead hosts hold their floor. It is now 2 s while a planner answers, and 5 s otherwise.
So a matcher that fails *together with* every coordinator must be back in about a second, and not in four. With the short term alone, hosts that paused for 3 s and woke to no planner had lost their floor, and 1,046 requests were refused.
So a matcher that is short of hosts still lists the silent ones for 5 s, and only baselines take their floor meanwhile.

## Restarts without a read

With cells, a host had its versions from two fixed matchers, so their word was enough. Now any matcher may feed it. Compare:

1. Matchers A and B are cut off. A host goes to a new matcher, takes a later version, and restarts where it reaches only A and B.
2. The control plane is dead, and the host was down all that time.

A, B and the new process see the same in both. So **a host can be vouched for only within the time for which it keeps from unknown matchers' versions.** That is the vow's 5 s, and it is also what a change waits if all that a vow
names fail at once. The same holds for a short life in between, which has forgotten the vow. It must know whom to tell, and only its configuration outlasts it. So only a host with `--matchers` makes vows, and one that reaches none of
them starts 5 s late. An address that leads to any of several matchers would not do, so each must be the one that its matcher advertises.

A matcher's danger is a first cut that its hosts missed. An assurance bounds that to 10 s, during which the planner makes up for those hosts. If the matcher restarts across the cut, and again
within those 10 s on its hosts' side of a partition, nobody does. That is then a missed cut like any other, and the hosts keep the looser budget.

## What stays open: a cap, and nobody to plan

**Restarted hosts cannot be admitted.** Say that a region's matchers are cut off, and their hosts go to a new one. Those must work again within a second, so the planner gives the floor away. The hosts then restart where they reach only the
old matchers. These see just what they would if the planner had died and the hosts had restarted. To serve in the second case is to overspend in the first. Lasting names do not help, and a vow of `T` seconds would idle the hosts of the first case for `T`.

**A floor can follow its hosts only at a price.** If a standby may spend it without a planner, then a standby that falls silent with those hosts strands it, as only their own matcher does today. Heirs paid that, and we do not.

**A planner without the store** was weighed on paper. A majority could elect one by a diskless lease. But it could not know of a write that was under way, which may have lowered a floor or dropped a name. So it could grant no floor, and
its successor would have to distrust the stored list. It also needs an order of epochs that survives restarts without a disk. It helps only where the store and the planner are lost, a majority of coordinators is not, and a third fault follows.
