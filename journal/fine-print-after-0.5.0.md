# Fine print that left the manual after 0.5.0

The manual now gives the purpose of these rules, on which no user acts. This entry keeps their numbers and special cases in its former words, as they were at b2cc2684.
The code has the current values. [The earlier fine print](fine-print.md) has a page of its own.

## The matcher (architecture)

Each pool has one price, which all products pay. The matcher raises it while the pool's mean backlog is above a target, and lowers it while the backlog is below. The target follows the deadlines of the pool's
recent work. If recent demand shows that the prices are far off, the matcher solves for new ones and jumps to them. It does so only for pools that share products,
so a surge on one product's own hosts moves no other price.

Under a cap, the matcher subleases its lease to an active set of each pool, because a host on a small allowance cannot finish deep work in time.

If a baseline is forecast to take too long on every host, the matcher still sends it to a host with time to spare, as a probe. That host measures its first
items, and goes on if they are quick. Otherwise a wrong forecast would never be corrected.

## The host (architecture)

   From 5,000 requests a second, and while little waits, a baseline takes the rest of its stage along in one call, if that lasts up to 1.25 ms, or 2% of a long deadline.

 A request that is running out of time may go ahead of those whose steps are worth far less.
   A host with a long queue, or many hundreds of requests a second, chooses afresh only every tenth of a deadline, or up to a quarter with thousands waiting, and holds new requests to that price meanwhile.

## Finding a product (requests)

This works because, in a fleet with several products, each gateway links to every matcher within the policy's deadline, or [in a large fleet](../docs/scaling.md#links-of-a-large-fleet) to those of the regions that it uses. A matcher's beats list its pools, and a pool has a product if it can run that product's baseline.
For a first attempt, the gateway picks:

1. a region that has the product, by the plan's shares;
2. a matcher of the product's [group](../docs/scaling.md#groups-of-products) there, by the group's capacity and a little by price.

If the product has no group, or that matcher is crowded, the gateway picks one of the product's pools instead, by the plan's shares or else by capacity. It then picks among that pool's matchers in the same way. If nearly all of the region's matchers have the pool, the gateway keeps to a few of them, so that requests share writes.

## Failover (requests)

1. **Timeout.** A node *ejects* a peer that leaves a request unread for 30 ms, or sends no pulse for that long while it owes an answer. An ejected peer gets no more work until it has read all that it was sent.
   The timeout is longer while all peers are slow.
2. **Probe.** Peers often fail together. So the node asks the ejected peer's quiet neighbours for a sign of life, and avoids them until they reply.
3. **Resend.** The request goes to another peer, up to four times in all at each hop. The node does not wait for the timeout if the answer is overdue and a later resend would miss the deadline. Such an early copy is a *hedge*.
   A hedge leaves the region if two routers there have been quiet, or if it could not leave later.
   Just after a fault, a request with no time for a second try goes to two regions at once.
4. **Budget.** After a first burst, a node resends at most 3% of its requests, so that retries cannot cause an overload. A resend is free if the link has closed or is losing packets.
   Resends after a ranker's error have another 3%, over all hops together. One that is served is paid back, so a failed host costs no answers, while rankers that all fail get about 1.03 calls a request.
5. **Cancel.** The first answer wins. The other attempts are cancelled all the way to their hosts.
6. **Busy.** A request that one peer refuses goes to another. So a matcher whose hosts all have long queues refuses at once, if the gateway knows of
   room elsewhere. A node with no good peer left warns its own sender, which then resends.
7. **Blame.** A request may itself be what crashes rankers. Each host that crashed, hung or began to fail with it, or still holds it, counts as its *casualty*, and after three it is not sent again.
   The same holds for three routers. A host that fails meanwhile without the request cancels one casualty, so that a dying rack does not condemn sound requests.

If its caller or its product gives a request under three quarters of the policy's deadline, the request is *short*. Its timeouts then shrink with its own deadline, and it has a separate budget for resends.

A first attempt follows the plan and the prices. A later one takes the quickest way to a host. Slowness moves traffic too: a router that lags far more than the others loses its traffic to them,
and so does a host whose link has turned slow. When all are slow, nothing moves.

The `Rule.*` tests in `tests/mesh/` show the messages of each rule.

## Batching (requests)

Routers pass a long list of items on without decoding it. Between nodes, an answer's payload of over 256 KB travels in parts, and other requests' messages pass between them. On one caller's gRPC stream, answers stay in order.

A busy router or client library lets messages gather for a moment, and then handles them together, which saves most of its processor time. Under light load nothing waits.
Under load, a message waits for up to a 45th of the deadline, or twice that while the process is short of cores, but never over 4 ms. At very high load the batches fill sooner, so the waits shorten again.

A thread that handles over 48,000 messages a second shortens these waits, down to a tenth, for as long as it has time to spare and does not wait for a core. To set a router's wait yourself, give it `--batch-us`. A lower figure trades processor time for latency.

Busy hosts batch their answers too. They never hold back a refusal, or an answer that is short of time.

## Many products (planning)

All products bid in one solution. The plan says, for each product, which regions its requests go to, and which [group](../docs/scaling.md#groups-of-products) and pools within each region.
To keep reports and solutions small, the planner treats the smaller products more coarsely:

- Only the largest products get fine segments: 48 products in a fleet of one region, and four in a fleet of twelve. Each other product is planned only into the four nearest regions that hold it.
- Beyond 16,384 segments in all, the smallest products' rare segments are merged with their neighbours. That moves planned prices by about 3%.
- Every report counts every product's requests, but products take turns to send their details. None waits over 4 s.
- A plan has separate prices for up to 128 pools in a region, and 1,536 in the fleet. Beyond that, the smallest pools of a class share a planned price, which matchers still correct for each pool.
  Among over 512 prices, up to 2% may be left rough, if their pools have under 0.2% of the lanes.

A large plan runs on four threads. These figures are for 30,000 hosts in 12 regions, on a machine whose 32 cores were all busy:

| products, with handoffs | processor time for a plan | elapsed | its size | matchers' reports a second |
| --- | --- | --- | --- | --- |
| 150 | under 1.8 s | about 0.6 s | 120 KB | 41 MB |
| 500 | 2.1 s | 1.2 s | 260 KB | 61 MB |

With 150 products, every coordinator gets 3 MB of the reports, and the planner 7 MB more. With 500, each figure is 9 MB. `tariff-bench --benchmark_filter=PlanPlatform` measures this with the real routers, reports and planner, but no hosts or network.

Every 10 s, the planner also works out the `Wanted` lines of `tariff status`, which say where loading a model would add the most worth. For each class, it imagines that one host of the cheapest pool had all of a product's scorers.
It fills that host with the requests that would gain most, at the speeds that the policy states, and subtracts what the host earns now.

The planner counts a request as demand only if more lane time could have served it. So a flood of bad requests draws no budget and raises no price.

| a request that | counts |
| --- | --- |
| waited for a lane, or was refused at the hard limit | in full |
| was refused because its tenant was over its share | not at all |
| was rejected by the ranker, or made it fail | only for the lane time that it took, unless its matcher answers nothing else |
| was cancelled just after it arrived | only as far as it had time to run |
| had so little time that even an idle host could not have finished it | not at all |

## Who plans (planning)

Each version names the planner, so a planner that has been replaced, say during a pause, fails its next compare-and-swap. A coordinator takes over within
two seconds once neither it nor any coordinator that it hears can reach a healthy planner.

Coordinators that are cut off from the planner may still see its plans in the store. If they see none for 2.5 s, they store a version that asks for a sign of life.
They take over if no plan follows within 1.5 s.

Any coordinator that reaches the store takes operators' changes, if a majority of the coordinators, itself included, is in reach. It queues up to 32, and refuses any more.

## Restores (protocol)

A restore enters the lineage, and names each history that it gives up: those of the coordinators, and those that nodes in reach hold. A node that returns with any other change keeps it, and an operator must choose again.

If no majority of the coordinators outlasts the restore of a backup, they may not know the last change. Such a restore is *blind*. A node may then return with a change that the restore did not name.
The coordinators give that up by themselves if a majority of them have run ever since the restore, because it must then be an earlier one. Otherwise an operator must choose.
A restore by release 0.4.0 names nothing. A node that holds a change which it lacks is a second history.

`tariff policy restore` first asks what it would give up, and fails if another change has come since. A retry is known by its id, and is not made again.

## How the hosts are chosen (handoffs)

The stages of the first host are the *head*, which always completes the baseline. The rest are the *tail*.

1. The matcher compares running the request whole with each way of dividing it between two pools, at their current prices. It considers only divisions that fit in 0.8 of the time left.
2. It tells the first host what each head would be worth once a second host has finished it. That host may still go more or less deep, or run the tail itself. A slow baseline may use the tail's time.
3. When the first host has finished, the matcher chooses the second at the prices of that moment. If the tail is no longer worth its price, the first host's answer is final.

Two pools never hand off to each other if they have the same scorers and one is faster by the same factor at all of them, since nothing would be gained. With a [pinned depth](../docs/policy.md#overrides), a host hands off only if it lacks a scorer.
The planner prices handoffs too, so it sends requests to the regions that have the heavy models, and gives those hosts their part of a cap.

Both hosts of a handoff must have the same matcher, and the plan arranges that. With several products, it puts both kinds of host in the product's [group](../docs/scaling.md#groups-of-products), and gateways send its requests there.
With one, it places hosts that have only later stages under the same matchers as the largest pool that has the baseline.

## What Tariff does (warm-hosts)

| who | what |
| --- | --- |
| host | It measures each scorer's warm cost beside its cold one. It plans by the cost that its matcher expects, but meters a scorer's first call as cold, so a wrong guess cannot overspend. |
| matcher | It remembers where each key's scorers ran. It weighs those hosts, at their warm costs, against the least busy of each pool. A host's price rises with its backlog, so a busy key spreads over as many hosts as it needs. The second host of a [handoff](../docs/handoffs.md) is chosen in the same way. |
| gateway | It picks the region and the shard by the key's hash, within the plan's shares, so all gateways pick alike. For that it links to every matcher within the deadline. A key with over 2% of a matcher's requests is spread instead. |
| planner | It plans optional work by the mean of warm and cold costs, and baselines by their cold cost. It averages a pool's saving over all regions, so one that returns cold gets its users back. |

## When the fleet changes (warm-hosts)

- A host that dies or restarts loses only its own users. A new host fills up with new users, and with those that others have no room for.
- When a matcher dies or leaves, its keys follow its hosts to their next matcher. Each host tells that one its last 2,048 keys, so those stay warm.
- A shard's part of the keys follows its capacity. If it loses up to a sixth of its hosts, that part falls over about 20 s, so a restart moves few other users. A larger loss moves keys at once.

## Change things safely (operating)

A change is stored only on the policy that its command read and checked. If another change comes between, the command reads and checks again, up to 256 times.
So commands that run at once act as if they had run one after another, and a request that was held up on the network cannot undo a later change.
An edit of one product that keeps its baseline does not count against another product's, nor against a budget, cap or price floor.

## Budgets rise only when asked (operating)

A budget that is a share also depends on how many hosts the policy expects. So `apply` and `rollback VERSION` keep its size in these cases:

| the new policy | the command |
| --- | --- |
| expects more hosts or lanes, under a share that is below `host_budget` | keeps the budget at its current number of lanes, as `budget_lanes` or `fleet_budget_lanes`, and says so. With `watts` it keeps the kilowatts, also when a class's figure rises. |
| lowers `host_budget` to a share that was a cap, or below it | keeps that budget a cap in the same way. |
| stops expecting hosts that are not running, so that the same share would no longer cover the baselines | keeps those hosts' part of the budget, states the budget in lanes, and asks you to do so in the file. With `--force`, it makes the cut. |
| leaves out a budget in lanes that is in force | keeps that budget, unless the new policy raises its share. |

`--exact` turns all four off. `tariff budget` replaces both the share and the lanes.

## Power caps (operating)

The time of day is that of the coordinators' clocks: a cap begins once half of them have reached its start, and ends once a majority have passed its end. `--for` counts from
that time too, so neither your own clock nor a minority of theirs matters. A coordinator that has stopped keeps its vote for as long as any other runs.

Like any change, both steps need the store and a majority of the coordinators. If the start cannot be stored, the cap binds all the same: the coordinators hold each host that it covers to an equal share of its lanes, until its end.
A matcher shifts that share towards those of its hosts whose baselines need more.
`cap list` then still shows it as waiting. A region that hears no coordinator does the same, counting from the last time that any of its nodes heard. If a silent region may not know of the cap, the others serve less depth to make up for it.
They also make up for replaced hosts that died with a matcher, until you retire that matcher.
They go on doing so without coordinators, with the room for baselines that they last had. A cap that has begun outlasts its end while nothing can be stored.

## Deadlines (api)

Time that a call spends arriving, or waiting in the gateway's socket, counts against its deadline. If a `Rank` call is still arriving after seven eighths of its time,
the gateway refuses it unread, with `NO_TIME` and no `request_id`.

## What a plain gRPC client gets (api)

When its gateway drains, streams end with `UNAVAILABLE` once all their requests have responses. While a gateway is starting, connections wait until it serves, for at most half a second, so a client with other addresses stays with those.

## Memory (api)

A stream's unread answers may fill that last quarter. To leave room for other callers, streams' backlogs borrow up to a quarter from the half for connections.
While connections use over a quarter themselves, a backlog gets less, down to an eighth. Past its limit, an answer of 64 KiB or more becomes `TOO_MANY_REQUESTS`, even after its baseline,
and such a baseline is not sent ahead. If the stream then reads under 64 KiB in a second and still has no room, it ends with `RESOURCE_EXHAUSTED`.

A gateway's links to matchers may take what those leave unused, up to half, less what backlogs have borrowed. Past that, a long answer becomes `TOO_MANY_REQUESTS`, and a link with a large backlog is dialled anew.

## Starting (deployment)

On a machine whose processors are all busy, a node first waits for up to 1.5 s, so that many starts do not starve the nodes that serve.

## Tune TCP between regions (deployment)

Tariff's own sockets use Reno whatever the system's default is, since BBR holds bursts back.

## Damage (store)

Damage to one member's database needs nothing from you. Each guard checks the checksums of versions and models, the pages of etcd's database, and that the history has no gap.
It does so whenever its member stops or starts, and every 2 s while it runs. A large database is checked less often, but at least every 2 minutes.

A damaged member says so in `tariff store status`. It restarts once the others can spare it, and copies a sound database from them. Meanwhile, coordinators and backups read from another member.

A guard deletes its old database only once it has seen that the new one holds everything. Otherwise it keeps the old one as `damaged-*` or `other-*`, for you to inspect and delete.

## Two of three members (store)

If you lose one of three members, replace it soon. Meanwhile the other two carry on. About 2 s after the third's process has ended, or a minute after its machine has fallen silent, they take its vote away.
From then on both hold every write. So you can restart either one's process, even from an old disk, and the store is back about 2 s later.
After an absence of over 5 s, as in a reboot, the two first check with a majority of the coordinators that they lack no version. The store is then back in about 10 s.
Restart one at a time, and wait until `tariff store status` again says that each holds all. The third rejoins by itself whenever it returns.

## A store that is behind (store)

If every disk that held a version is lost, coordinators stop writing, and the fleet serves on. They then [compare the histories](../docs/protocol.md#histories) of all copies:
the store's, their own, and those that routers hand back. To give routers time for that, a coordinator that has just started holds changes back for up to 1.5 s.

| they find | what happens | your part |
| --- | --- | --- |
| One copy has every change. | They refill the store with it and with the model in force, and the history says `refilled`. That waits for all coordinators, or for a majority that has not restarted meanwhile. | None, unless those are [gone for good](../docs/runbook.md#tariffstorebehind). |
| The store has taken another change, while every holder of the lost one was out of reach. | Nothing more is stored. Each node keeps the changes that it has, and hosts that start wait. | [Choose one history](../docs/runbook.md#tariffstorebehind). |
| The same, but only routers or hosts hold the lost change. | They keep it, and take no version that lacks it. Status and `--wait` name them. If a router has handed its copy back, the store keeps that, and hosts that start wait. If only hosts hold it, the store keeps their names, and only those wait if they restart. | [Choose likewise](../docs/runbook.md#a-node-is-at-a-version-that-the-store-has-lost). |
| The store is empty, and all coordinators have restarted with empty [folders](../docs/store.md#the-coordinators-folders). | The first policy starts a new fleet, which running nodes refuse. | Restore a backup and restart the coordinators; or stop every node, then start them. |

## The coordinators' folders (store)

Nodes that restart beside full folders serve the last saved version. They wait only if the store has a later one and those coordinators have restarted too, since the folders might then be old ones.

| coordinator | its folder |
| --- | --- |
| with `--data DIR` | `DIR` |
| under the Helm chart | a volume of its own |
| under the systemd unit | `/var/lib/tariff-coordinator` |
| otherwise | `$XDG_STATE_HOME/tariff`, or `~/.local/state/tariff` |

## Limits (store)

- Versions of release 0.1.0 and models of 0.2.0 have no checksum. Damage inside them shows only when members compare their databases.
- A refill by release 0.1.0 left no mark in the history, so a gap of 2^20 versions or more is taken for one. An entry lost there shows only when members compare.
- A lineage reaches back over the changes of 64 coordinator processes. One that returns from before those is taken for another history, until you restart it.
  A router or host that returns from before those is named as holding a lost version, until you restart it.
- The store keeps the names of 2,048 hosts that hold a lost change, and a router's copy only if that and its own version take under 512 KiB.
- A restore can miss a cut-off matcher that neither the backup nor any node in reach knows of, if the policy does not expect its hosts.
- A log whose last writes are simply missing looks like an old disk.
- A member that dies just as it gets its vote can count as two failures until it returns, but only after other rejoins went wrong: three of seven members were
  out at once, or a learner was given up while its promotion was on the way.
- etcd keeps its last 5,000 entries in memory, whatever their size, and about 20 KB for each rejoin of another member until it restarts.

## Nodes that share a key (security)

Routers share one key, and hosts may, so two processes can claim one name. The first keeps it, and both [raise an alert](../docs/runbook.md#tariffduplicateidentity).

| if the name is that of a running | the second process |
| --- | --- |
| host | gets no work and no allowance from that host's matchers. |
| gateway or matcher | still gets versions, and can serve callers. But that node's coordinators ignore its reports, do not list it as a matcher, and give it no lease. |

A host cannot answer in another's name, because the matcher takes the name from the link. Nor can a router report for another that is reporting for itself.

A node that restarts gets its name back at once, because the old process's links have closed. If the old process is frozen or has lost power, that takes about half a second.
If the old process was only frozen or cut off, it takes the name back when it returns.

## Signed versions (security)

Routers pass versions of the policy on to each other and to hosts, but cannot forge one. Coordinators and relays sign each version with `coordinator.key`. A node that is offered a version without a valid signature
closes that link. There is nothing to configure.
A host cannot check the lists of matchers or its [group](../docs/scaling.md#groups-of-products), which decide only which matcher feeds it.

The signer's certificate must come from an authority in the node's own `ca.crt`, and must not be revoked. It may have expired, so that a fleet
without coordinators can still restart its nodes. When you renew a coordinator's key, it signs its version again at once.

A signature shows that a version was once stored, but not that it is the current one. So a restarted matcher or host [asks a coordinator](../docs/protocol.md#catching-up), and sends a random nonce with the question.
The coordinator signs its answer together with the nonce, so the routers in between can neither change nor replay it.
A host relies on its matchers instead only if it has `--matchers`, all of those agree, and none of its `--coordinators` can give such an answer.

## Shares (policy)

- A brief stall of a ranker does not push a tenant over its share. The tenant repays that time later, from the part of its share that it leaves unused. It may owe up to about 2 s of lane time.

## The ledger (integration)

To audit what a host spent, start it with `--ledger FOLDER`. The ledger is optional. It records each use of a lane, each version and each refusal, and a sample of the
work that was cut (8 KB a second at most). Read it with `LedgerReader`, from `tariff/node/host/ledger_reader.h`, which also works while the host runs. The reader reports any damage once, and goes on.

The host deletes the oldest records beyond 64 MB (`--ledger-mb`). Records survive a killed process, but not a power cut.

A slow or failed disk delays no answer, because the host writes to memory, and a thread copies the records to disk every second. If over 8 MB wait, records are dropped
and counted in `tariff_host_ledger_lost_total`. That memory is a folder in `/dev/shm`, or in `$TARIFF_LEDGER_MEMORY`, to which `FOLDER/recent` links, and only the host's user can read it.

- Keep 16 MB free there. Otherwise the host writes straight to the disk, and waits whenever that stalls.
- In a container, use a memory volume that outlives the container. Otherwise a killed host loses its last second of records. The package's unit already keeps such a folder.

## When a ranker fails (integration)

A call counts as hung only once it has overrun by more than recent calls did and still ended, up to half the deadline.

## Stating costs (estimates)

When a cost has not been measured, or your figures suddenly change eightfold, the host runs the scorer as a *probe*. It scores one item, and then makes short calls until it knows the cost.
A probe is wasted if the work proves too costly to finish, and a host wastes at most 2% of its budget in this way. A caller that has just wasted probes may lose that scorer's depths
for a moment, or be refused if the baseline needs the scorer.

Any unit works, but microseconds are safest. Until a host has learned your unit, it reads the figure as microseconds, and starts a probe only if its budget has room for one such item.
Otherwise it refuses the request with `NO_TIME`. An idle host with one lane and the default budget has room for 0.62 s, and under a [cap](../docs/policy.md#budgets) it has less.

## The upper bound of a cost (estimates)

Without `max_item_cost_us`, the bound is `item_cost_us`, and the host raises it if it measures far higher costs. It lowers the bound only when it knows how many items were really scored,
because a run of short lists looks like cheap items. It knows that for a request's candidates, and for the items that a gRPC ranker returns.

## How it works (learning)

1. **Sample.** Gateways send samples to the planner, about 2,000 a second whatever the fleet's size. The planner holds up to 100,000.
2. **Fit.** The planner fits each depth's gain and each scorer's cost as a cubic of the request's features, surface, value and estimate.
   It compares only requests that are alike and close in time, so that a general rise or fall in outcomes is not credited to a depth.
   If outcomes are rare events, it waits for ten to thirty of them, or for 10,000 outcomes.
3. **Publish.** The planner stores a fit, and sends it to the gateways, only if it predicts held-out samples better than the current model.
   It must win by two standard errors, or by four if it has under half as many samples. Any win is enough if it has a fifth more.
   If the samples lack a depth or a scorer, as after a pin, the new model keeps what the current one knows about it.
4. **Explore.** While outcomes come, up to 2% of requests are steered to the depths and scorers that have too few samples. They may run although the price, or a price floor, would have cut them.
   Budgets and deadlines still bind them. No request explores under a pin, or at a depth that its estimate leaves out.

## Several products (learning)

Products share the planner. Each of these limits is divided equally among the products that want more than an equal part:

| what | limit for all products |
| --- | --- |
| samples sent to the planner | 4 MiB a second, as held in memory |
| samples that the planner holds | 512 MiB |
| samples that a gateway takes | 4,000 a second |

The planner fits one product at a time, starting with the one that has waited longest. With over ten products, they also take turns on each link:
a product's samples go up, and its model comes down, once in 20 ms times the number of products. A product that has just been edited or frozen does not wait for its turn.

## The figures (staging)

Each gateway counts about one of a busy user's requests in 10 s, drawn at random, so that a few users do not decide the result. Errors count as refusals.
An absurd outcome is passed over, and so is a repeat of any of the last 50,000. Each thread of a gateway passes on 500 reported outcomes a second, the latest first, and keeps up to 50,000 waiting.

## Calls that cannot be stopped (guarantees)

At allowance `a`, an overrun of `X` seconds adds `X (1 - a) / a` to that lane's second. Work that ran ahead of the lane's pace adds up to 0.1 for depth, and 0.4 after a burst of baselines.
The host sizes later calls by the slow one. If that took more than a second's allowance, the lane serves only baselines for up to 10 s.

## Groups of products (scaling)

- A product belongs to the group of the pool that holds it and the fewest other products.
- A pool that several groups use is divided by the lane time that their products buy.
- Groups that would get under six of a pool's hosts are merged. A large group is split into shards, with about eight hosts of each of its pools.
- The planner revises groups every 10 s, and within 3 s for a new pool. Hosts move 1 to 3 s later. So spare hosts follow a surge in one product's depth only after that time, though its baselines use them at once.
- Without a planner, the groups stay as they are.

In a region without groups, hosts that have the same class and models stay together, about eight to a shard.

## Dimensions (models)

The check of a request's item alone takes a run of one item. It covers a file's first 64 runs, then one in 64, and every run after a failure or while an input may be a history.

## Changing a model (models)

If the new file takes other inputs, the earlier models also stay, for the requests that fit only those. Their answers have a `warning`. One goes when its scorer's
keys, other than `dims`, change and the new model has passed, or once requests have needed only others for an hour. A scorer keeps up to four versions, and a fifth takes the place of the one that has gone unused for the longest.

## Model servers (models)

- If the server batches calls, one request's bad value can fail others. The hosts of a machine retry those calls one at a time, so only that request gets the error. Other calls wait for up to four such calls at a time, and for under 0.3 s if the host that retries is paused. Each bad request takes four calls of that turn, so a flood of them gets sound requests refused. Do not let a server batch a listwise model's items.
