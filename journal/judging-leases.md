# Judging leases against the cells' ledger

This is an independent, model-run check of [leased budgets](leased-budgets.md), at 95aea8c7. Leases were to replace the ledger if they passed three checks.

| check | outcome |
| --- | --- |
| Of 1,000 new seeds of random faults, none is late, lost, reverted or overspent, and at most 20 fail the checker. | **Not met.** The first half holds. But 171 fail, against 9% with cells. |
| Five scenarios lose under 0.005, churn keeps a goodput of 0.97, and ten minutes without a control plane cost no baseline. | Met in the simulator. One real pair of `dark_restarts` lost 0.02. |
| Hosts whose matchers die work again in a second, `routers_lost` reaches 0.98, and a silent region's lease moves in 10 s. | Met. But its floor, which stays, is three quarters of what the test's region spent. |

So cells remain the lab's default, and their ledger stays for now. The other course was to keep lending within a cell, and lease only between cells. We did not take it. It cannot pass the third check, since a cell's hosts would still idle
without its two matchers. Nor would it pass the first, which cells fail too. Instead [a floor is to follow its hosts](subleases.md), and the ledger goes once the outages below are closed.

## Random faults

    tariff lab simulate scenarios/fleets --seeds 520001..521000 --no-scoring [--no-cells]

Nobody had played these seeds before. The runs with cells were at f2aca818, and were stopped after 368 for want of processor time.

| | cells | leases, same seeds | leases, all | leases, 530001..530200 with `--churn` |
| --- | --- | --- | --- | --- |
| seeds | 368 | 368 | 1,000 | 200 |
| that fail the checker | 34 | 67 | 171 | 52 |
| that refuse 1,000 or more without cause | 0 | 13 | 19 | 14 |
| requests refused without cause | 237 | 83,181 | 123,632 | 50,044 |
| share of the optimum: mean, median | 0.874, 0.920 | 0.834, 0.915 | 0.849, 0.917 | 0.784, 0.860 |
| late, lost, reverted or stale | 0 | 0 | 0 | 0 |
| highest second of a region or the fleet, and ten seconds | 1.044, 1.003 | 1.045, 1.003 | 1.045, 1.004 | 1.040, 1.003 |

Subleases never summed to more than a cap. Of the 368, 24 fail both ways, which is 6.5%. So no ledger alone would reach 2%: the [older causes](causes-of-refusals.md) must go too.

The typical run is as good as before. The difference is a few outages of a whole region. We shrank some earlier seeds (90001 to 90208) by dropping events, and then wrote each cause
as two or three events. These runs last 18 s, with one or two regions of 6 or 8 hosts under a cap of 0.6, and 5,400 or 9,000 requests. The faults come at 6 to 9 s.

| refused | cells | leases | why, as read from the rules |
| --- | --- | --- | --- |
| A matcher dies, with or without the store. | 0 | 0 | |
| A matcher dies at a first cut. | 0 | 0, and 3,590 at first | An opening floor was not tied to sessions. The share is still 0.54, against 0.98. |
| A first cut waits for the coordinators to return. | 0 | 0, and 316 at first | Nobody had reported, so the opening floors were empty. |
| No coordinator runs, and a matcher pauses for 0.3 s. | 0 | 29, and once 2,979 | Its hosts left for a standby that had no floor. |
| A matcher dies with the planner. | 0 | 1,904 | The new planner admits nobody for 6 s, and a small region is one shard. |
| No coordinator runs, and a matcher dies. | 0 | 2,974 | A floor cannot follow its hosts. |
| The store is down, the planner restarts, and then the hosts. | 46 | 4,484 | Nobody can take office, so no session is admitted. |
| A third of every role dies, and with it the store's majority. | 0 | 4,940 | The same. |
| All restart, but for one matcher. | 438 | 2,145 | The new planner counts that one for the whole cap. |
| All hosts and matchers are replaced. With cells they keep their names. | 430 | 1,758 | The old names look cut off. |
| No cap and no coordinator; the hosts restart. | 38 | 3,001 | No matcher vouches for a host's version. |

**A wrong guess.** The library's comparison gave the death of the planner with a matcher a cost of 0.115 of the budget, and no baseline. It had six matchers sharing 48 hosts.
In the product a small region's hosts all meet at one, so the same fault takes everything. A cell's standby holds the same stored grant as its owner, and that is what leases lack.

**Not traced.** In the fleet `many_cells`, 37 of 125 seeds fail, against 2 of 46 with cells. Several refuse only a few requests. In 520131, hosts restart while every router is cut
off from the coordinators, and then serve nothing until that heals. Nine seeds, such as 520066 and 520151, break `refusals_under_hard_limit`, which none did with cells.

## The scenarios

Each figure is one run's share of the optimum, and for `capped_churn` its goodput. Real runs were on one machine, with 12 cores or for the small ones 3.

| | simulated: cells | leases | real: cells | leases |
| --- | --- | --- | --- | --- |
| `steady` | 0.9961 | 0.9961 | | 0.9958 |
| `region_loss` | 0.9936 | 0.9930 | | 0.9897 |
| `version_skew` | 0.9961 | 0.9951 | | 0.9951 |
| `deep_cut` | 0.9934 | 0.9944 | 0.9941 | 0.9943 |
| `dark_restarts` | 0.9184 | 0.9252 | 0.8717 | 0.8518 |
| `capped_churn` | 1.001 | 1.000 | 1.001 | 1.001 |
| `routers_lost`: a capped region of 240 hosts loses two thirds of its routers | 0.8907 | 0.9914 | 0.8899 | 0.9838 |

The real `routers_lost` refused 195 requests at its fault, which breaks `refused_by_worst_fault`. An earlier run refused 38. With cells it refused one, without cause. No other run in the table broke a rule.
Four runs with cells on 3 cores were short of processor time, scored 0.61 to 0.88, and are left out.

## What changed in the checker

Nothing new is excused: no outage above has a cause in the checker's eyes.

| rule | change |
| --- | --- |
| A host is in reach through its cell's matchers. | Without cells, through any of its region's. That excuses fewer refusals, and can only raise the optimum. |
| A restarted host catches up from its cell's matchers. | Likewise. |
| A budget is a share of the scenario's hosts. | A divided one is a share of those that the policy expects. So is the limit behind `hard_limit_falsely_named`. |
| `leased_peak` | New. The simulator sums subleases as hosts receive them. It catches a matcher that gives 2% too much, which the 5% on spend would hide. |

`--random-churn` draws the new faults with dice of its own, so that old seeds keep their meaning.

## The fault tests

`tests/failures/cells_only.cc` lists those whose subject goes with the ledger, and why. `SilentPart` and `SilentAtARestore` restate `SilentCell`, and were first made to pass with cells.
They found three ways in which leases overspent and no random seed did: two after a restore, and one when a restarted matcher undid a first cut. All other tests must pass both ways.
With `TARIFF_NO_CELLS=1`, 51 of 643 fail. Five of those are known bugs that no longer show, and one has since been restated.
Most refuse requests. One overspends: in `Crowding.DepthRepays*` a region's ten-second mean is 1.021 of its budget, where 1.01 is allowed.
