# Sorting the seeds that fail under leases

The aim is that at most 20 of 1,000 random-fault seeds break a rule of the checker. It is far from met. All figures are simulated.

    tariff lab simulate scenarios/fleets --seeds 630001..630400 --no-scoring

At 48069e48, 46 of these 400 failed. None had a late or lost response, a lost change, a fallen version or an overspend.
A model read the events near each failure, and the messages of about 20 of them. Four groups hold most of them.

| group | examples | test that is expected to fail |
| --- | --- | --- |
| The only room is 45 ms away under a deadline of 60. The host gets 7.5 ms for a baseline of 3, and the machines stall for up to 8. | 630037, 630093, 630229 | `*RoomThatTakesMost*` |
| Under a cap, hosts restart or move while no planner answers. These have most of the refusals: 23,000 in one seed. | 630028, 630211, 630275, 630399 | `KnownBugOfTakeovers.*`, `*ASilentCellKeeps*` |
| A fault sends users to a region that is short of processor time, and their refusals are charged to the fault. | 630078, 630095 | `*RequestsAreSentToARegion*`, `*RoutersThatKeepStalling*` |
| A slight stall is charged for what a squeeze refuses. | 630179, 630219, 630355, 630387 | [below](#a-rule-of-the-checker-that-is-wrong) |

A smaller one is a host that waits for a sublease while it changes matcher. It keeps the work that a standby sent it until the deadline, and the hedge often finds another such host (630140, 630177).
We did not mend that. `*AHostThatChangesMatcherUnderACap*` shows it: its refused request goes to three hosts, each of which is between matchers.

## What changed

| change | with it | with only it switched off |
| --- | --- | --- |
| [A hedge leaves a region whose routers are quiet.](bugs/hedges-used-their-attempts-on-stopped-routers.md) | The worst fault of 630247 and 630144 refuses 0 and 0. That of 630113 and 630177 refuses 12 and 26. | 11 and 6; 2 and 3 |
| [A way that leaves a baseline too little time comes last.](bugs/a-gateway-chose-a-hopeless-or-tiny-matcher.md) | That of 630357 and 630285 refuses 130 and 83. Both still fail. | 291 and 273 |
| A small matcher gets less of an overflow. | No seed's verdict shows a gain. | |
| [Shedding ends though few requests come.](bugs/shedding-outlasted-a-shortage.md) | No seed's verdict shows a gain, and 630243 fails by one refusal. | |

We first credited the last two with three seeds that passed. That was wrong, since those pass with any one change switched off. Both stay for what their unit tests show.
In 630177 the refused requests that we followed met no quiet router. They waited at hosts that were changing matcher. We did not trace 630113.

| the same 400 seeds | before | after, with a few unrelated commits |
| --- | --- | --- |
| fail | 46 | 43: seven pass, and four newly fail |
| refused in the second after a fault | 6,452 | 5,915 |
| refused without cause | 42,630 | 42,868 |
| mean share of the optimum | 0.8647 | 0.8653 |

That difference in the count is within chance. With all four switched off and on, the shares are 0.9961 and 0.9961 in `steady`, 0.9926 and 0.9928 in `region_loss`,
0.9446 and 0.9498 in `bidder`, and 0.9832 and 0.9831 in `many_sites`. Each is one run.

## 1,000 new seeds

    tariff lab simulate scenarios/fleets --seeds 700001..701000 --no-scoring

The program was d466a08e with the changes of c37c03cf. **159 seeds fail,** all by refusals. None has a late or lost response, a lost change, a fallen version or an overspend.

| rule, of which a seed may break several | seeds | fleet, with 125 seeds | seeds |
| --- | --- | --- | --- |
| `refused_by_worst_fault` | 97 | `short_deadline` | 53 |
| `refused_without_cause` | 83 | `two_wide_regions` | 26 |
| `refused_by_worst_pressure` | 17 | `one_cell` | 21 |
| `refused_by_worst_loss` | 13 | `many_cells` | 19 |
| `hard_limit_falsely_named` | 10 | `divided_budget` | 15 |
| `optional_share_while_refusing` | 8 | `four_regions` | 11 |
| `goodput`, `refusals_under_hard_limit` | 3 each | `small_regions` | 11 |
| `refused_in_brief_overload` | 1 | `long_deadline` | 3 |

We did not sort these by cause. On 200 of the first, 32 fail at 48069e48 and 30 here.

## A rule of the checker that is wrong

Where two shortages of processor time overlap, the checker charges every refusal to the later one. So a stall of 0.14 s can be charged for a squeeze's refusals. We took the blamed stall out of five seeds:

| seed | refused with the stall | without it | verdict without it |
| --- | --- | --- | --- |
| 630387 | 43,920 | 43,964 | passes |
| 630179 | 18,858 | 18,464 | passes |
| 630219 | 17,582 | 15,535 | passes |
| 630355 | 9,472 | 8,290 | passes |
| 630391 | 22,781 | 22,911 | fails |

The checker now charges the graver shortage, and no limit has changed. An independent, model-run check agreed to that. The figures above are under the rule as it was.
Of the new seeds, we replayed the 76 that were over or nearest to the limit for pressure. 35 of them failed, and 25 do now. That makes **149 of 1,000 under the new rule,** if no other verdict changes.

We also considered excusing the far room, and did not. A design that sent each such request twice, with no margins, might avoid nearly all of those refusals.

## Other questions

- `scenarios/fast/many_sites.toml` refuses none of 500,754 requests when simulated. So the simulator does not show why real runs refuse a few dozen.
- Seed 520079 still refuses 4,895, of which 3,608 have no cause. We followed only the first, which went to five hosts through a standby and was blamed for three. The rest are not traced.
- One region of ten hosts under a budget of 0.5 refuses nearly everything for at least 2 s, on 3 of 6 seeds, if 0.3 of its routers and of its hosts pause together. With the routers alone, none of the six fails. That is not traced.

## 300 new seeds under the stricter checker

    tariff lab simulate scenarios/fleets --seeds 847000..847299 --no-scoring

At 07431c64, **35 fail** [the new rules](charging-refusals.md), where the aim is now 6. That commit is from before floors outlived their matchers.
None has a late or lost response, a lost change, a fallen version or an overspend. They are grouped by symptom, and none was traced.

| group | seeds, by their last digits |
| --- | --- |
| Over 1,000 refusals that no limit covers. The first six are under a cap, and we did not read the others. 003, 108 and 247 still refuse at the end. | 003, 106, 108, 112, 119, 124, 210, 247, 254 |
| More refusals than stalls or a squeeze excuse. In 087 a host also refuses baselines that it had room for. | 059, 087, 115, 135, 171, 239 |
| The fleet with a deadline of 60 ms. One request of 093 gets `RANKER_FAILED`, though no ranker failed. | 021, 029, 037, 053, 093, 133, 141, 157, 173, 189, 213, 229, 253 |
| Up to a few hundred refusals in other fleets. In 067 it is one false `RANKER_FAILED`. | 067, 191, 192, 220, 225, 236, 299 |

## Attempts to mend the request path

At 49ea04f4, 29 of those 35 seeds still fail, and so do 30 of 850000..850199. We followed refused requests of 12 seeds, message by message. Seeds below are of 847000..847299.

| what the messages show | seeds |
| --- | --- |
| Room is 45 ms away under a deadline of 60. A host gets 7.5 ms, so a stall of about 4 ms at the gateway, the matcher or the host refuses the request. | 029, 157 |
| Room is 50 ms away. A host gets 2 to 3 ms, and refuses at once. | 021, 213 |
| The only near gateway is ejected for 9 ms. Requests of that moment go 50 ms away, and stay there when it returns. | 053 |
| Under a cap, a host whose matcher has been gone for 2 s still offers its last allowance to a new one. It then holds that one's work until the deadline. In 191 and 254, hosts also hold work until then. | 192 |
| After a spell of stalls, the library resends only after 130 ms or more. The host then keeps a quarter of the rest as its margin. | 220 |
| First attempts go to a far, squeezed region with less time than its queues take. | 225 |
| Under a cap, up to five hosts with small subleases refuse a request in turn. | 037 |
| Three hosts that have just resumed count as one request's casualties. | 067 |

We tried nine changes, on failing seeds only. Each figure is one run, so a small difference may be chance. **None is in the product, since none has been through the fault tests or judged on new seeds.**

| change | result |
| --- | --- |
| Together: a host gives its allowance up soon after its matcher's link closes; a request on a tight way is resent when a nearer router returns; the library ranks a way with under a patience to spare last. | 27 of the 29 still fail. Refusals without cause fall from 153 to 0 in 192, from 26 to 0 in 191, and from 5 to 1 in 053. The third does nothing for 021 or 213. |
| Those, and the library sends a request to two gateways if its way leaves under two patiences. | Refusals without cause fall from 46 to 13 in 157, from 66 to 37 in 253, and from 12 to 6 in 029. None of five seeds passes. We think that is because the copies share a matcher. |
| The first three, and a host between matchers bounces work, and keeps no margin for a copy. | 220 passes. Refusals without cause fall from 349 to 145 in 119. The worst fault refuses 229 for 141 in 192, and 19 for 10 in 141. |
| The first three, and no hop copies a queued request while it lags by over a patience. | No gain: 36,599 refusals under pressure for 35,767, on nine seeds. |
| The first three, and a first attempt avoids a region with more pressure than its own, and lag abroad counts threefold against a request's time. | 133 and 141 pass, of seven seeds. 133 refuses 763 for 2,417, but 087 refuses 6,639 for 5,067. |

The first two changes and the last row are worth finishing. Even so, they would pass only about four of the 29.

At 4a57a536, which has none of them, 40 of 861000..861299 fail. We did not trace those, or [the latest ones](figures-after-0.5.0.md#random-faults).
Ten are of `short_deadline`, nine of `two_wide_regions` and six of `many_cells`. Only 861019 still refuses without excuse at the end.
