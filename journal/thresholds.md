# The thresholds of each tier, and their reasons

The manual gives the rules. This entry keeps the numbers and special cases behind them, as they were at aee707e. The code has the current values.

## One rule

A step is bought when its worth per cost clears the price. A host's price is its cell's price for its class, times a
factor that rises with the host's backlog, and is never below the operator's floor. The factor is near 1 around a
backlog of about 50 ms at a deadline of 180, and steep where lanes would idle or deadlines would bind. It also splits ties, so
identical requests from one busy user do not all flip together.

## Gateway

The gateway checks a request and estimates it once: a quality for each depth and a cost for an item of each scorer.
The estimate is the caller's, or the value model's. If the model fails or talks nonsense, the request gets the policy's
mean gains and the gateway's mean value. With neither a model nor an estimate, it gets those gains and keeps its own value.
The learned model then corrects the estimate, or replaces the mean gains.
A model's cost for the baseline is held within a factor of 8 of the policy's.

It picks the region by the plan's shares, never by prices, and recalls exports from a region whose
own users have outgrown the plan. It sends a request abroad only if the round trip leaves 1.8 patiences, enough for a
baseline at home should that region be silent. For 3 s after any cell has been crowded, 0.75 will do.

It links to a few cells of each region. It weighs them by live capacity, by price to the power -0.2, and by the mean price of the last 8 s to the
power -0.6. Leaning harder on the latest price would make gateways herd when it is old.

A region that has been away gets work again once two thirds of those cells are back, or the first has waited a second.
A cell likewise waits for nine tenths of its hosts, for as long as more keep coming. A gateway that has no other cell
waits for neither.

## Matcher

Only one matcher feeds a host, so it knows that host's backlog. For each class it takes the least busy host, and picks
the class and depth with the most worth minus priced cost. Work counts against a host from the moment it is picked.
A busy matcher also asks the hosts that it is about to write to anyway, and counts the saved write in their favour.
A host whose plan has no room for another baseline says so, and is picked last.

Each class's price drifts so as to hold that class's mean backlog at the target. The matcher also keeps the demand
curve of its recent requests, and so can predict the price that would fill the cell. When that is further off than
chance explains, all prices jump towards it. While baselines swamp the cell, the classes' prices keep the ratio of their
speeds at the baseline.

Estimates correct themselves:

| error | learned by | from |
| --- | --- | --- |
| a host's speed | the host | the time of each baseline |
| a scorer's cost, for an item and for a call | the host | each request's first call of it, or every call if calls cost time |
| one request's cost | the host | that request's own finished calls |
| how gain and cost vary with the features | the learner | outcomes, and the hosts' measurements |

A host that is thought too slow to use forgets that after 0.4 s without work. A scorer that
fails is withdrawn on that host, for up to a second at a time.

## Host

Baselines run first, by deadline, and interrupt optional work. Each is sent upstream promptly, as far as a streaming
client, so that whoever holds the request can answer on time if anything below goes silent. A baseline that turns out
too slow for its deadline is handed back while another host still has time.

Whenever a lane comes free, the host takes the remaining steps of all its requests in falling order of worth per cost. A
step that does not fit before its deadline beside the better ones is cut, and the first step below the price ends the
buying. So the depth that a matcher expected is only a forecast. A stage's items are shared among the lanes, more finely
as its deadline nears. With over 16 requests waiting, a solution stands for a few milliseconds.

The lane that ends a call picks the next one itself, so it never waits for the host's thread. Short work goes first, while
the work that it passes can still end half a deadline early.

Where requests [share calls](shared-calls.md), the scorer with the most work ready goes first, unless another's
would then be late. A thin call waits to fill while the allowance can be kept for later, and a baseline is done within
0.3 deadlines. Every tier prices a call at its fixed cost over the requests that have lately shared one.

Prices steer, and meters guarantee. Each lane has an exact record of its trailing second. Baselines may fill it to 1.046
times the allowance that accrued during it, and optional work to 1.032. Optional work also passes a token bucket, which
holds its mean to the allowance and spreads it out, so that there is always room for a baseline. A host whose baselines
alone overdraw the bucket looks busy to its matcher, so that the slack does not become income.

A host runs only work that is paid for when its lease ends. A process that has just started knows nothing of its
predecessor's, so it waits until both matchers say that what they sent is paid for, or 0.4 s if that is sooner.

## Failures and overload

One page follows a request through timeouts, resends and shedding. Each hop also learns how late replies usually
are, and hosts plan to finish earlier by the sum less 5 ms, up to a quarter of their time.

## Versions

Every link's ends know each other's version, and the newer end sends its own before any more work. So a node cut off
from the control plane still learns, and a host that gets no work spends nothing. Reports and reads of the store travel
up through any neighbour that reaches a coordinator. Routers hold the whole state, which travels compressed, and hosts
only their cell's slice. A plan that changes only prices and routes reaches a host with its next work or beat. A matcher that has no
version yet keeps its hosts' links open, and says hello once it has one.

A node's own disk proves nothing, so nodes keep none. A restarted host or matcher first catches up: from
the store, from a majority of the coordinators, or from its neighbours in the cell. A gateway serves on any version.

An estimate made just before the list of depths changed is replaced by the mean one.

## Choosing a peer

A first attempt follows the role's own policy: the library takes turns among the nearest region's gateways, the gateway follows the plan,
and the matcher its prices. Each router has one *score*: the way to a host and back, plus three times its lag, plus a timeout if it
is doubtful. Later attempts go to the best score, among cells with room first.

A router is an *outlier* if it lags over twice as much as the best. It then loses the requests that have least time to spare, and others by
chance, and a cell's standby takes over from it. When all are slow, nothing moves.

A router is *unsteady* for 3 s after it times out, as on a machine that stalls. While most of its neighbours are steady, callers skip such a gateway, and
the 15% of requests with the highest values skip such a cell. The others keep its lanes busy.

A request with time for fewer than five baselines goes to the host that would finish one first, whatever the price.

## From reports to a plan

| step | where | what happens |
| --- | --- | --- |
| segment | gateway | A request gets a segment: the depth at the knee of its worth against cost, its worth per cost to half an octave, and whether a ninth, a quarter or 9 sixteenths of the deadline have already gone. |
| record | matcher | Requests are summed by entry region and segment. The sums go out twice a second, or after 120 ms if the rate jumps by a fifth, and then three times 0.2 s apart. |
| sum | coordinators | They add the sums up for the planner, and pass every report to each other, so any of them can answer `tariff status`. A matcher's last report stands for up to 2.6 s, unless its partner has taken on its requests. |
| estimate | planner | It averages each region's rate over 2.5 s and its mix over 6 s. Stalls fake brief jumps, so it believes one of over half at once, and a smaller one after up to 0.7 s. |
| solve | planner | It finds the prices at which demand meets every class's lanes, with routes and allowances free to move. |
| step | planner | Routes go three quarters of the way to the solution. Allowances fall, and rise as falls are confirmed. |
| publish | planner | The plan is the next version, written by compare-and-swap. |

The solution takes in round trips, deadlines, measured speeds, drains, price floors and disabled scorers.
`max_abroad_share` scales the shares afterwards. A request stays at home unless it gains 2% of what it pays by
leaving, plus a tenth of the share of the deadline that the round trip takes. If the baselines alone do not fit,
the overload is spread evenly over the regions in reach.

A plan is published every two minutes, and as soon as any of these happens:

- a region's inflow is off by 3% of its capacity, and by more than chance explains;
- a price has moved by a fifth;
- an allowance can rise, or a region's should fall by 1%;
- a region is lost or returns.

Every version goes to every node, so those margins grow while plans are frequent: threefold at three plans in two seconds, and
more from there. A change of policy, a cell that loses or regains most of its hosts, and a lost region are never held back.

## Routes

Gateways follow shares and never look at a price, so an old plan cannot cause a stampede. Each step leaves a
region's inflow between its present level and its settled one. The first step towards a region that has been
getting nothing goes 30% of the way. A step that relieves a region of over 8% of its capacity goes all the way.

If all values leap, a gateway routes each request by its rank among the latest ones until a plan knows, so the
flows stay as they were.

Each plan also holds shares for the loss of each region. A gateway uses them as soon as it finds a region gone,
for the requests that were meant for that region and for arrivals above its own earlier rate, which are the lost
region's users. With several regions lost, the shares are renormalised over the rest.

### Recalls

When a region's own users surge, the others take their exports back without waiting for a plan.

| who | what |
| --- | --- |
| planner | Publishes each flow's load on its destination, and each region's *turnout*: the requests a second that its shares keep at home. |
| matcher | Counts its turnout over the last 0.12 s, and states it in every beat to a gateway. |
| gateway | Compares its cells' turnouts, summed over both matchers, with the plan in hand. It recalls exports until their destination is no fuller than home, or than a third region within half a deadline. |

Recalled work counts in no turnout, so there is no loop for delay or for the number of gateways to upset. The measure is the
gateway's own plan, so a new one does not correct twice. A recall begins where one region's surge exceeds the sender's by 8%
of its capacity and by three deviations of chance. It needs no planner, coordinator or store.

## Allowances

An allowance is the share of its lane time that a host may spend. Hosts enforce it; the planner keeps this rule:

> An allowance rises only while the most that each host may spend, under any version that may still be in force
> for it, sums to within its region's budget and the fleet's.

An allowance is a rate: a host's sliding second may hold 1.046 times what accrued during it, and its work may run at
most 0.4 s ahead of that pace. So allowances that fit a budget at every instant fit it in every window.

A host spends only under a lease from a matcher. Within a cell, the matchers lend one host's allowance to
another, with no planner and no store.

Whatever lowers an allowance, or takes a host out of a cell, leaves a *hold* in the plan. Holds are part of the state,
so a new planner inherits them. A hold counts against the budgets until one of these is reported:

| by | what | takes |
| --- | --- | --- |
| the owner | Both matchers have the change, and their leases under older versions have ended. The change is firm, or every host of the pool has applied it. | about 0.2 s, or 0.4 s if the budget was not divided before |
| a matcher without its partner | Every host of the pool has applied the change, and has paid for the work that it did ahead of its pace. | about 0.1 s |

Matchers report that at once, and under a divided budget also a host that goes silent or serves again. Silent means
that its link has closed, that it has left a request unanswered for 0.2 s, or that it has missed a beat.

Allowance is idle while it moves. So at most 5 to 25% of a region's allowances are on their way at once, and less as the
baselines come closer to filling it. Where they fit in no region, the whole move is one step.

### Dividing a budget

A budget that is less than its hosts could spend goes where lane time is worth most, above these minimums:

- A class gets nothing, or at least 0.1 a host (half an even share if that is less). Each cell keeps one class open.
- Each region keeps enough for 1.3 times its part of the baselines if another region is lost, up to an even share.

Once the baselines need 1.1 times the budget, a lane's minimum shrinks to a few baselines a second. Each region then gets
what answers the most requests, and lane time moves only for a fifth more answers. The minimums return once the baselines
need 0.7 of it.

| case | what happens |
| --- | --- |
| a host is silent | Its matchers lend its allowance to a resting host, or else to the rest of its pool, or else to the cell's other pools, dearest first. The plan does not change. |
| it returns | It waits 5 s for its allowance, unless the others cannot spend it. At most 0.15 of the cell's allowance is on its way back at once. |
| the cell's live hosts cannot spend its allowance, or over a tenth of it has gone to other pools | The planner moves it. Silent hosts keep what nobody else could spend. |
| a host is drained | Its matchers lend its allowance at once, and the planner then takes it for good. |
| all of a cell's hosts are silent to its matchers, or have just restarted | They keep enough for the baselines, in case they return while no plan can reach them, unless baselines take over 0.7 of the fleet's budget. |
| a cell or region is silent, or one matcher and a host are | Nothing is freed. `tariff status` shows the budget as stranded. |
| a silent cell is removed | Its hold stays until the policy lists the cell under `retired`. |
| the store is restored from a backup | Allowances restart from 0, so hosts serve nothing until their cells confirm. Hosts under no divided budget are not affected. |

### An operator's changes

A cut or a raise sets allowances in its own version, so it works without a planner, and binds each host as it arrives. The planner then divides the budget by worth.

| change | what happens |
| --- | --- |
| a cut | Regions shrink nearly alike, sparing those where lane time is dear, each from its cheapest class first. Hosts rest until the others have room for 20 baselines a second on each lane. Optional work gives way at once. |
| a deep cut, of which baselines would take over 0.7 | The lane time goes to the regions and classes that answer the most with it, by the plan's record of demand and speeds. Every cell keeps a part. |
| a cut that does not reach some hosts | The others make up for it, if the excess is under 5% of the budget. Otherwise allowances stay as the cut left them until it arrives. |
| a raise | Allowances rise in proportion, except in regions that are lost or hold stranded budget. Resting hosts join if the others cannot take it. A raise that leaves nothing to divide reaches every pool. |
| more hosts | The planner gives them allowances in the next version. Under a divided budget they may rest instead. |

## Crews

A host on a small allowance cannot finish deep work by its deadline. So under a divided budget, a pool's lane time goes to a
*crew* of its hosts, spread evenly by number. The others *rest*: they have no allowance, still count as ready, and stand in
for hosts that fail.

| matter | rule |
| --- | --- |
| size | As small as the host budget allows, but with at least 2.5 / (1 - load)² hosts in a region, where baselines take `load` of the budget. That is 4 hosts at 0.2, 7 at 0.4 and 28 at 0.7. |
| tiny budgets | A crew also shrinks until each lane has room for 20 baselines a second. |
| changes | A crew stands while its allowance is within a quarter of the best, and shrinks only from an allowance under 0.35. While baselines take over 0.7 of the budget, it grows only as it must. |
| slow hosts | One that its matcher finds 1.6 times slower than its pool's fastest quarter rests, as far as the rest of the pool can spend its part. Its matchers lend its allowance within about a second, and forget in about half a minute. |

## Who plans

The state names the planner, so a deposed or paused one fails its compare-and-swap and commits nothing.

Another coordinator takes over within two seconds once neither it nor any coordinator that it hears has a
healthy planner. One that hears fewer than half of the coordinators plans nothing. If two groups reach
the store but not each other, the larger keeps the post: a planner that misses any coordinator writes a plan
every 20 s as a sign of life.

A coordinator listens for 1.5 s before it plans after a start, a stall or a partition. After an outage of the store
alone, it plans at once, and after a restore as soon as it hears every cell.

Any coordinator that reaches the store takes operators' changes, and plans give way to them for up to two
seconds. One coordinator queues at most 32 changes, and refuses more at once.

## Limits

The budgets hold only if operators keep to these rules:

- Stop a matcher before starting another in its seat. The new one speaks for the old, which may only be cut off.
- Each coordinator's `peers` must list all the others. Change the lists only while the store is up: before starting a new
  coordinator, and after stopping one for good.
- A backup knows nothing of cells added after it was made. Stop them before restoring it.

### Lending and crews

- A silent host's allowance is reused after about 0.15 s. If the rest of a divided budget does not fit the baselines, requests can be
  refused until then.
- Nothing is taken from a silent host while one of its matchers is silent too, or from a silent region, since they [may be serving behind a
  partition](lending.md#what-cannot-be-lent). Resting hosts and closed classes cannot stand in meanwhile, and earlier loans end.
- Nothing moves between cells without a planner and the store.
- If the only class that has an allowance in a cell is removed, the cell serves nothing until the planner has moved it. The command warns of that.
- A slow host keeps its part of a divided budget if the rest of its pool cannot spend it, even where another class could.
- A class held at a price floor may keep allowance that it does not use.

### Cuts

- A cut that has reached the hosts binds on time even if the coordinators then fail, though `tariff status` shows it in
  force only once they are back. A cut raises no host, so a class that had no allowance gets none until then.

### Recalls and takeovers

- When gateways change matchers, a region's requests may be counted twice for 0.2 s, which brings a wrong plan and its correction. On a
  machine far short of processors, a region's inflow can be [well over 5% off](results-of-0.1.0.md#herding-on-old-prices).
- A recall takes about 0.3 s, and only moves what the plan already sent abroad. A region whose own users alone overfill it keeps
  them until a plan comes or it is crowded, and one whose users leave stays cheap until then.
- If a planner dies while coordinators know it only through the store, the takeover takes 30 s.

## The list of gateways

A coordinator sends the gateways that are linked to it the numbers and addresses of their region's. A change goes out within 0.25 s,
or in a region of over 50 gateways within 5 ms for each. Without coordinators, gateways keep their last list. Before the first, they
count on the policy's `gateways`.

A gateway's address is its `--advertise`, or else its `--listen` if that is neither loopback nor all addresses. A gateway with no address
is told of to no caller, and tells its own callers of no other.

## Callers

A caller starts with the gateways that it was given. Once a second it asks one for the 16 from its place on, and the first that it asks deals it that
place. Callers that list the same gateways in the same order therefore spread evenly. If none of the gateways that it is told of can be reached, it stays with
the given ones. One that is no longer told of is dialled for another minute, unless there are enough others.

Cells are loaded evenly only if gateways are. So a region of more than 8 gateways needs a caller for every 4 or so, or callers that list all of them and do not discover.

## Lost members

A member that has not worked for 1.2 s gets a spare, and is still dialled. So a node dials at most twice its subset. A member that is no longer needed gets no work once
another works, and its link closes after a deadline.

Gateways with neighbouring numbers share neither callers nor cells, and cells with neighbouring names share few gateways. So a rack or a rollout that takes a run of either
takes a part of everyone's subset, and seldom the whole of one.

## Learning

```text
gateway ──samples──▶ coordinator ──▶ planner: fits on a thread of its own, tests, stores
        ◀──model, shares to sample and explore──┘
```

| step | rule |
| --- | --- |
| sample | About 2,000 outcomes a second reach the learner, whatever the fleet's size. It holds the last 100,000, or 128 MB of features. |
| fit | Each depth's gain is a sum of up to 32 terms: polynomials of up to 16 inputs, picked from the features, the surface and the value. Depths with like stages share what is known of them. A supplied estimate is one more input, with a factor for each scorer. Only requests that are alike are compared, so that the market's choice of depth is not taken for its effect. Costs are fitted likewise. |
| test | A quarter of the samples are never fitted on. A fit is taken up if it predicts those better by two standard errors. So does a later fit, unless it has a fifth more samples than the one in force: then any win will do. |
| change | When what a scorer adds shifts abruptly, only later samples count for its factor, and for the test. |
| explore | Only while outcomes come, and at most `explore_share` of requests: for a scorer that has under 30 outcomes or has just stopped being bought, and likewise for each depth unless all estimates are supplied and unbeaten. The decision log has each propensity. |

No request waits for any of this. Without the planner or the store, gateways keep their model, and stop exploring within 10 s. A new planner
starts with no samples, and the model stands until it is beaten.

Until a model is learned, a request without an estimate gets the policy's qualities. If there are none, it gets the mean of other requests'
estimates, supplied or learned. Only if there are none of those either is a gain guessed, as the logarithm of the depth's cost over the baseline's, and
`tariff status` says `GUESSING`.

## The store's guard

| situation | what the guards do | your part |
| --- | --- | --- |
| a member is paused or cut off | nothing; clients use the others | none |
| a minority restarts, with any disk | each removes its former identity, joins as a learner under a new one, and is promoted | none |
| a majority restarts, or all | once all are back, they stop, compare logs, and start a new generation from the best | none |
| a majority runs, and elects no leader | they start a new generation after 6 election timeouts if a rejoin may be in the way, and otherwise after 100 | none |
| a majority restarts, but a member stays away | they wait | bring it back, or see "Going on without a member" |
| every folder is empty | they wait | `restore`, or `--new` |
| a disk is full | that member waits for 160 MB of room, then rejoins | free some space |
| the database reaches its quota | they compact, defragment and lift etcd's alarm | none |
| a member's log, label or database is damaged | it takes the others' data, and keeps a damaged log as `damaged-*` | delete that |
| the same without a quorum, and it may be the last to hold a change | they wait | see "Going on without a member" |
| a member comes back with a folder from before a `restore` or `--new` | with a quorum, it rejoins and keeps that as `other-*`; without one, they wait | move the unwanted folders away |

A member keeps its earlier data until the new copy is current. Logs, labels and stored versions carry checksums. A damaged log is
read past the damage, and counts for all that it held. If its end cannot be told, it is passed over only for a majority of intact logs.
A log whose last writes are simply missing looks like an old disk, and counts as lost.

## Limits on what a peer can cause

| what | limit | past it |
| --- | --- | --- |
| a frame between nodes, and a state once decompressed | 16 MiB | the link is closed on reading the stated size |
| unsent bytes on a connection | 64 MiB | closed |
| connections to a port | 16,384; 64 for pages; [by memory](../docs/api.md#memory) for callers | closed at once |
| connections that have yet to finish a handshake | 1,024 a port, for 5 s each | the oldest is closed |
| a request for a page | 16 KiB, and 10 s | refused |
| warnings about peers | each once in 10 s, and 30 in all | dropped |

## Callers' memory

`--memory-mb`, 1,536 by default, caps all that callers can make a gateway hold.

| part of it | for | past it |
| --- | --- | --- |
| a half | connections, at 48 KiB each: 16,384 | a new one is closed at once |
| a quarter | requests in flight, at their size plus 2 KiB | a connection that holds four times what is free gets `TOO_MANY_REQUESTS`, so others still find room |
| a quarter | open calls, unfinished uploads and unread responses | the connection that holds the most loses its largest calls, with `RESOURCE_EXHAUSTED`; it is closed if it does not read its socket |

## In force, and warnings

A change is **stored** once a majority of the store has it. The command retries through other coordinators, and
the change is still made only once. It is **in force** in a region once every matcher that reports has applied
it, and so has every host that could be getting work. A silent host holds nothing up while both its matchers
report, because only they can feed it. A silent matcher holds nothing up once every gateway heard in the last ten minutes has the change,
because a gateway hands on its version before any work. After a budget cut, spend over a sliding second needs one more second to
fit.

The warning of too little room covers cuts, drains, removed hosts and a bigger baseline, once baselines would take over 0.85 of what is left. A region's
cut warns only if the regions within a round trip of seven eighths of the deadline cannot take its requests. The figures are the last plan's demand and
speeds, with the budget spent where it answers the most. So a fleet that has had no traffic gets no warning, and one
that is about to get more can still refuse.
