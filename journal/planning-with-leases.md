# Planning with leases

[Leased budgets](leased-budgets.md) has the protocol. This entry is about the control plane around it: what a plan says, how a planner holds office, how large floors are,
and what a restore does. All figures are simulated, on one seed each. Two builds of the same design differ by up to 0.0014 in the share of optimum.

## What a plan says

The planner counts the hosts that matchers report, and writes *wishes*: the lanes that each class of each region should spend. Leases follow the regions' wishes, and matchers the classes'.
A wish grants nothing, so there are no holds, and no steps that wait for a confirmation. An operator's cut shrinks the wishes in its own version, so it is well placed without a planner.

| share of optimum | cells | leases | leases, with two shards in every region |
| --- | --- | --- | --- |
| `steady` | 0.9962 | 0.9961 | |
| `region_loss` | 0.9941 | 0.9935 | |
| `version_skew` | 0.9960 | 0.9950 | 0.9877 |
| `deep_cut` | 0.9948 | 0.9948 | 0.9803 |

With the floors below, and products, the same four are 0.9961, 0.9936, 0.9961 and 0.9934 with cells, and 0.9961, 0.9930, 0.9951 and 0.9944 with leases.

A matcher that misses two reports may only have lost its way to the coordinators. It still counts, unless most of its hosts have been named by another. So hosts' names are in the reports.

## Tenure

A planner's name does not show which process gave leases, so each process claims the office by a version of its own. It renews that by polls, four times a second, and asks the store only
when no poll has ended for half a second. A read of the store is a write to every member's disk, and polls also work while the store is down.

## The size of a floor

The design had 1.5 times the baselines. That was too little in two ways, and a floor is now the largest of three amounts, within its lease.

| amount | why |
| --- | --- |
| 1.5 times its baselines | As designed. |
| A third of its part of the cap | Traffic may begin while no planner runs. This is by reasoning, and not measured. |
| 1.3 times its part of all baselines, if the largest other region is lost | Of two regions, the lost one took the store's majority along, and the other refused 542 requests in 5 s. It now refuses none. |

## A lost region under a tight cap

Three regions of real processes shared a cap of 12 lanes, of which baselines took about 0.7. One region died, and its users came to the others. Each row is a single run.

| refused | while the region was dead | in the 9 s from the `apply` that retires it | after the budget was stated in lanes |
| --- | --- | --- | --- |
| an earlier build, on two cores | 31% | 28% | 24% |
| on twelve cores, and `apply` [keeps the cap](bugs/dropping-lost-hosts-was-rejected-as-an-outage.md) | 19% | 2.6% | none |

The first row was short of processor time, so the rows do not measure a gain. We suspected that the live regions left a lane of their leases idle, since the rankers' stated costs came to 7.1 of 8 lanes.
But hosts are charged the time that calls really take. Status showed 8.2 lanes spent, and the calm fleet had about the same ratio, 10.9 of 12.

The refusals before the `apply` remain. These remedies were weighed on paper, and none was built:

| remedy | verdict |
| --- | --- |
| A floor of 1.3 times the baselines | It frees 0.4 of the 4 stranded lanes. To refuse nothing with that headroom, the floor would have to be about 1 lane, against 2.8 of baselines. Any outage of the planner would then refuse instead. |
| A silent matcher's floor is kept in lanes, so that a raise goes wholly to the others | Their shares would then sum with its own to over 1. A cut back to the old figure would overspend until a planner took them back. It needs a second kind of lease that is void below the figure it was granted under. |
| A budget that is put back revives the old floors | The silent region may have heard that it was lifted, and be spending in full. |

## Double faults under a cap

A small region is one shard, so one matcher holds its whole share. Only the planner that admitted its hosts knows that they have all left. Each case is 18 s of 8 or 12 hosts at 300 or 500 requests a second,
under a budget of 0.6.

| requests refused | cells | leases, at first | with two shards | leases, now |
| --- | --- | --- | --- | --- |
| a matcher dies just as the budget is first cut | 0 | 3,590 | 0 | 0 |
| a matcher and the planner die together | 0 | 1,928 | 0 | 1,908 |
| a matcher dies while no coordinator runs | 0 | 3,001 | 515 | 2,973 |
| the store is down, the planner restarts, and then all hosts do | 46 | 4,485 | 4,485 | 4,483 |

The last three are open, and are worse than with cells. These remedies were weighed:

| remedy | verdict |
| --- | --- |
| Two shards under a cap | Measured above, by a change of one constant that was not committed. It costs 0.008 and 0.015 with no such fault, where the limit is 0.005. |
| An opening floor for the standby | Taken. It gets what the baselines can spare, and gives it back once the planner hears the other. The dead one's floor stays stranded, so that run's share is 0.59. |
| Hosts tell a new planner how many they were | On paper. A host that was admitted a moment before is in nobody's count. To close that, a region whose hosts all restart must wait 5 s, and that is a single fault. |
| Store the sessions, or copy them to a majority, before admitting them | On paper. It slows every failover, and still waits 2 s for the takeover. |
| A new planner gives away what live matchers prove to be theirs | On paper. Hosts that answer a deposit made after its first grant had not left before. It helps only where another matcher under the cap has depth to spare. |
| A floor belongs to hosts, who lend it to their matcher. A silent host's part is lent on only by the word of the region's other matchers. | On paper. This is the cells' promise again, and the only one that serves the third row. |

## A restore is an ordinary change

The guard stores the backup under a high number, but no node takes that version. A coordinator applies its policy to the version that the fleet has, as it would an operator's file.
Caps and floors go on, and `Restoring.IsAnOrdinaryChange` refuses nothing.

If every coordinator has restarted too, only the backup's floors are known. The first try trusted them, and a cut-off matcher whose floor had since risen took the fleet to 5.1 lanes under a cap of 3.
Each listed matcher now counts for the whole cap until it is heard or retired. The others keep what they hold, so baselines go on and only depth waits.
A matcher that the backup does not name, and that stays cut off, is still not counted.

## Can histories fork?

We meant to drop the automatic refill, so that they could not. But the refill is not the cause. A fork begins when a store that has gone back in time takes a change. Compare two worlds:

1. The store's disks go back, three of four coordinators restart, and every node that holds the lost change is cut off.
2. That change was never made, three coordinators restart, and the same nodes are dead.

Those that run see the same in both. So either a change waits for every node that ever ran, or it can be made in the first world. A refill by hand would change neither, and would add an outage.

What can be done is to take no change while a holder is within reach. A coordinator that has just started therefore waits until it hears every region, for up to 1.5 s. It asks a router that is ahead
for its version, and refills the store if a coordinator has signed that and it has every change that the store has. A router's key thus cannot choose between two histories, nor make a version up.
With leases this also matters for service, since a router that is refused gets no lease. Past that, nodes keep a lost change and are named, as before. A change that only hosts still hold is not recalled.

## A drain ends with its host

The planner drops the drain of a host that has been gone for five minutes, while its region is heard. It does so in a plan, since an entry in the history would be what the next `rollback` undid.
A drain of a numbered host stays, because the number names a place that a repaired machine takes again.
