# Leased budgets

The rules are in [the library's README](../src/tariff/budget/README.md). This entry says why they are those, and how the roles are to switch over.
All figures are from the tests' fleet (`tests/budget/fleet.h`): the library and real meters, in ticks of 10 ms, with no requests. They measure budget
that hosts could spend, not the share of optimum. None is from the product's roles or from real processes.

## The problem

The stored plan grants allowance for good, to hosts that the policy lists by cell. To take it back needs the word of a node that may be silent, or
may have forgotten. So an operator lists 300 cells, and must act when a cell's two matchers die. Leases end by themselves, but pure leases would stop the
baselines with the control plane. So a *floor* must outlive the planner, and the question is whose it is.

To spend takes a matcher and a host. When one of them is silent, the other's word can free the floor only if the silent one cannot use it with somebody else:

| the floor belongs to | a host dies | a matcher dies | without a planner, a host dies | without a planner, a matcher dies |
| --- | --- | --- | --- | --- |
| each host, by the policy | stranded | moves | stranded | moves |
| each matcher, as a long lease | moves | stranded | moves | stranded |
| a pair, and either may give it back (on paper) | moves | moves | stranded | stranded |
| **each matcher, for the sessions that the planner has admitted** | moves | moves | moves | stranded, unless it restarts |

No row can have all four. If a matcher may lend a silent host's part, a host that has lost its matcher cannot take that part along without an arbiter.
Pairs also need every host stored, or a new planner cannot know them. A quorum of a matcher's hosts was dropped on paper too: its lists need joint consensus,
and a matcher stops when half of its hosts die.

## The comparison

29e1536 has all three owners in the tests' fleet, the comparison (`FloorOwners.*`), and a model of floors that belong to hosts. Each cell is the
part of the spendable budget that was leased, and then of the baselines that fit. They are means of 20 seeds over the 30 s from the fault (churn 20 s; ten minutes, 10 seeds).
Most fleets are a region of 6 matchers and 48 hosts, with baselines at a third of the cap; *tight* is 0.8.

| fault | each host | each matcher | with sessions |
| --- | --- | --- | --- |
| half of 16 hosts fail every 2 s; baselines overfill the cap | 0.755, 0.755 | 0.942, 0.942 | 0.942, 0.942 |
| two thirds of the matchers die | 0.998, 1 | 0.610, 0.989 | 0.997, 1 |
| the same, tight | 0.999, 1 | 0.349, 0.440 | 0.997, 0.998 |
| a sixth of the matchers and of the hosts die | 0.908, 1 | 0.892, 1 | 0.957, 1 |
| half of the matchers lose the coordinators | 0.998, 1 | 0.777, 1 | 0.997, 1 |
| the planner dies | 1, 1 | 1, 1 | 1, 1 |
| the planner and a matcher die | 0.978, 1 | 0.885, 1 | 0.885, 1 |
| the planner's region, one of three, is cut off | 0.984, 1 | 0.966, 1 | 0.966, 1 |
| a cut to a quarter; twice the hosts | 0.999, 1 | 0.998, 1 | 0.998, 1 |
| ten minutes without coordinators; matchers restart, and a third of the hosts die | 0.448, 1 | 0.502, 0.999 | 0.502, 0.999 |
| no coordinators, and half of the hosts die | 0.365, 0.793 | 0.605, 1 | 0.605, 1 |
| no coordinators, and half of the matchers die | 0.545, 1 | 0.315, 0.838 | 0.315, 0.838 |
| 300 seeds of random faults, about two at any time, each taking a tenth to all of a role | **0.810, 0.892** | 0.728, 0.816 | 0.747, 0.827 |

No second passed 1.047 budgets. Sessions are the only owner that passes both host churn and lost matchers, which are the common faults, so they are chosen.

**Hosts' floors win under heavy overlapping faults,** with two gifts. A restarted host served without a read, and hosts beyond the stated number somehow knew that they had no floor.
Without the second, twice the hosts spent 1.567 budgets, and 265 of the 300 seeds overspent. To tell them takes numbers that are claimed and given back, which is the old ledger again.
Where the baselines went short, in 60 of those seeds:

| share of all baselines | each host | with sessions |
| --- | --- | --- |
| no planner | 0.032 | 0.051 |
| a planner's first 6 s | 0.032 | 0.060 |
| otherwise, after the start | 0.040 | 0.047 |

If the roles' random seeds fail under caps, look at the second row first. While one listed matcher is unheard, a new planner admits no host anywhere, because a matcher's share
may have been given away when its hosts left. It could admit for a matcher whose admitted hosts have all been heard since the takeover. That is not built or modelled.

## The other choices

| choice | instead of | why |
| --- | --- | --- |
| Grants are shares of a cap. | lanes, scaled at each cut | Any mix of versions fits the loosest cap. A raise needs no planner either, and a restore is one more change. |
| A giver for each cap. | one with two budgets | A fleet's cut says nothing about a region's cap. Each can also begin and end alone. |
| Names and floors are stored. | learning or waiting out floors | A region that restarts along with the planner would strand its floor for 15 minutes. A calm fleet writes nothing. |
| Tenure comes from reads. | a lease in the store | A poll answers a read, so leases go on while the store is down. |
| A host names the session that it ended. | the planner sees it at another matcher | That needs an order between two reports, across restarts, and hosts with unique names. |
| A floor is 1.5 times the baselines. | all of a region's cap | On paper. A whole floor keeps depth without a planner, as today. But it moves in 5 s, and a double fault then strands what baselines need. |

So under a cap, depth now falls to about half of the baselines' cost after 5 s without a planner. Today it stays. That is the price of using a silent region's budget.

## Wrong guesses

- **That a host should leave a matcher which has lost the planner at once.** Matchers notice half a second apart, so the last one drew every host, and the others'
  floors were useless. Ten dark minutes served 0.737 of the baselines, and a takeover leased 0.964. Waiting for the new matcher to be steady only moved the stampede.
  A host now waits 1 to 3 s before it leaves a matcher that answers: 0.999 and 1.
- **That the planner chased dying hosts in churn.** Dividing by a mean over 5 s gave 0.9424 against 0.9427. The loss is a matcher with few hosts that loses nearly all, while its floor cannot move.
  Spend over the cap was 0.983 under one matcher (worst of 40 seeds 0.980), 0.980 under two (0.944) and 0.969 under three (0.941). So a small region should be one shard.
- **That the longest sublease was a constant of the process.** A restarted matcher may have an older version than its predecessor, with a shorter deadline. To wait out the
  longest of any deadline, 1.4 s for 0.6, failed the test of ten dark minutes. So an escrow now says whether subleases are of the usual length. That rule is tested, and not modelled.
  The comparison is from before it.
- **That the planner could wait out escrows by itself** (on paper). A successor that takes one up keeps it for 15 minutes, so the matcher must not give the floor up in the first place.

## Checks and cost

On 2,000 further seeds of random faults, with the code as it now is, subleases never summed to more than a cap, the highest second was 1.047, and the whole budget was leased again 18 s after the last fault.
We broke the library in 27 ways, one at a time. The first tests missed 8, so those got scripts. One still passes: to heed a stale holding frees nothing, since it drops only its own serial.

The two libraries are 1,600 lines. For 30,000 hosts and 300 matchers under one cap, in one run that apportions 100 times a second: the planner takes 0.04 of a core and reads 660 KB a second, a matcher takes
0.0007 of a core, and the floors are 5 KB plus the length of real names. A sublease takes 36 ns and 45 bytes.

## What remains open

- If the store and every coordinator's copy are lost, a backup's floors are all that is known. Matchers that are heard are counted for what they show. One that stays
  cut off, and whose floor has risen since the backup, can pass the budget by that rise for 15 minutes. This narrows today's exception and does not remove it.
- A matcher that is replaced under a new name together with all its hosts strands its floor for 15 minutes, since it looks like one that is cut off.
- Without a planner, a floor cannot leave a matcher that has lost too many hosts to spend it. With a different third of the hosts dead in the test of ten dark minutes, 0.917 of the baselines fitted.
- A share below the host budget, or a budget in lanes, is a cap. Any other budget grows with the hosts that start.

## The switch-over

`tests/budget/fleet.cc` is a working sketch of every call below.

### Stored fields and messages

| where | comes | goes |
| --- | --- | --- |
| `State` | `repeated Cap caps`, each with a region (empty for the fleet), `since` and `Floors`; `Plan.epoch`, the version that named the planner | `unaware_cells`, `strays`, `departed`, `former_homes` |
| `Plan` | `Region.wish`, in lanes | `cells`, `holds`, `restore`, `restored_version`, `withheld_version`, `former_budgets`, `drained_hosts`, `handovers`, `Region.withheld` |
| `Policy` | each region's expected hosts by class, summed from `cells` when an old policy opens | cells' matchers and ranges; `retired` |
| `Message` | `Holding`, `Grant`, `Session`, `Deposit`, a list of matchers, a registration | `Lease`, `Shares`, `Claim` |
| `Work`, `Beat` | `Sublease` | `Beat.share`, `paid_in_us`, `pledge`, `vouches`; `Hello.seat` and the claims |

Keep `Plan.former_deadline_ms`, as the longest of the last 15 minutes. Reserve every number that goes. Floors are no part of a host's slice.

### Who calls what

| role | when | call |
| --- | --- | --- |
| host | its list of matchers changes, or a link does | `Placement::Order`, then `Subset` with three links. `Attachment::Update`, where `takes_hosts` is a bit of the matcher's beat. |
| | the attachment moves | `Spender::MoveTo`. At `until()`, send `Show` to the new matcher, and to the old one for `OnEnded`. A drain ends with `MoveTo("")`. |
| | under a cap: each beat, each new link, and when its lanes wish for a longer lease | Send `Show`, with the wish beside it. Answers go to `OnDeposit` and `OnSublease`. |
| | a `Step` | `SetAllowance(gap)`, `SetAllowance(lanes)` and `Lease(until())` on its lanes, in that order, divided by their number. |
| | a version first has a cap | Set the allowance to 0 with a lapse of now, so that the window keeps what accrued. |
| matcher | start | `Lender`, named by its region and its advertised address. |
| | at once, and then each minute | A read. Keep its version and when it began, for `Opening`. `OnRead` with the `LongestLease` of the deadline, or of the former one if that is longer. |
| | each version | `OnVersion` with the `LongestLease` of its deadline, before it sends more work. |
| | a `Session` | `OnSession`, and answer with the deposit and a sublease. |
| | a host's fitness or the pool changes | `Aim`. Size the crew from `Pool`. A resting host has no weight and keeps its `most`; a silent one has neither. |
| | each `Work`; each report | `Lease`; `SetNeed`. |
| | `NextWake` | `Update` and `Holdings`. Send those to the planner at once, and not with the next batch of reports. |
| coordinator | a holding or a grant | Pass it on at once, by the planner's or the matcher's name. Either may be lost or come twice. |
| | each heartbeat | `Registry::Hear`, and send the matchers down as gateways are today. Matchers pass their registry on to hosts. |
| planner | its own claim is released | A `Giver` for each cap, and later for each new `since`. A restarted planner claims anew, even if the state has its name. |
| | four times a second, under a cap | A read. `OnRead` if that found its own epoch. |
| | each version; each holding | `OnVersion`; `OnHolding`. |
| | at most every 10 ms, if anything came | `Apportion` with the plan's wishes, and `Grants`. |
| | while the store answers and no write is under way | `Propose`, and store that with the next plan, or at once. |
| operator's desk | a change divides a budget | A new cap, with `OpeningFloors` over the matchers heard in the last second. For a deep cut, weigh them by the baselines that they answer. |
| | any other change, or a restore | Keep the present caps' `since` and floors, and not the backup's. With no present state, take the backup's and add a name that nobody has, so that the planner waits 6 s. |
| | the command that frees a region or a matcher | Remove those entries. |

Pass every host's group to `Placement`: its product's pool, or else its region. Gateways treat each matcher as a cell of its own.

### The order, for four people

Main works after each step. Steps 1 and 2 add; a policy without `cells` selects the new path until step 4.

| step | host | matcher | control | mesh, gateway and lab |
| --- | --- | --- | --- | --- |
| 1 | | | All the new fields in one commit. `Snapshot` gives the caps. | |
| 2 | `host/sublease` around `Spender`, behind the calls that `Allowance` has now. Links by `Attachment`. | `matcher/hosts_budget` around `Lender`, in place of `Lending`. A roster keyed by link. The crew. | `control/leasing` around the givers; reads; passing messages on. The desk's openings. | Registration and lists. `cell_map` from the list. The lab starts fleets without cells, and its checker reads the ledger as before. |
| 3 | `capped_churn`, `divided_budget_test` | `routers_lost`, `crew_test`, `dark_test` | `deep_cut`, `version_skew`, `restore_test`, `status` | 1,000 random seeds; the upgrade's test |
| 4: delete | `host/{allowance,number_claim,held_pledges}` | `matcher/{lending,leases,pledges,strays,vacancies,parting,before_restore}` | `policy/{allowances,restore,recall,former_budgets,leavers,budget_cut,budget_raise,handovers,departed,confirmation,host_ranges,loans}`, `control/{withholding,returns,allotment,upgrade}` | `net/former_matcher`; the models `lending`, `pledge`, `handover`, `moving`, `restore` and `restart`; the manual |

Step 4 begins only when step 3 passes. It first makes an old policy open as one without cells. `policy/deep_cut` shrinks to the weights of openings and wishes, and `control/crews` moves
into the matcher. Slices become one for each region. Reprieves go, since a cut binds when the matcher has it.

### Moving a serving fleet

The first plan had the operator give each region a budget in lanes. [What was built](upgrade-to-leases.md) needs no such step.
