# Fine print that left the manual

[A first reading](first-reading.md) stopped at rules that no user acts on. The manual now gives their purpose, and this entry keeps their
numbers and special cases in the manual's former words, as they were at 9404fdf6. The code has the current values.

## Host names (deployment)

Any address may be a name, as in `--coordinators c0.tariff:7000`, and a node may come back at another address.

- Give each matcher, and each coordinator in `peers`, a name of its own. A node makes only one link for a name, however many addresses that has.
  It tries those addresses in turn, so it gets past one that hangs.
- A node looks the name up each time that it dials, and closes a connection once the name no longer includes that connection's address. It checks this after a second,
  and then whenever the connection's age has grown by half. For example, if a name changes when a connection is 20 s old, the node follows within 10 s.
  A look-up that fails closes nothing.

## A gateway on many cores (deployment)

To let a gateway carry more, give it more cores. It needs no setting. It starts with one thread, and doubles their number whenever they have been
over 60% busy for a quarter of a second, up to the cores that its affinity and its container's CPU limit allow. It starts none while the machine has no idle cores.
Threads stay until it stops. `--threads 8` starts eight at once and no more, which spares a gateway that restarts under full load the second or two of growing.

## Tune TCP between regions (deployment)

From Linux 6.15, Tariff's sockets resend a lost packet after 44 ms instead of 200, and after two kernel ticks while a link within a region
loses packets. A loss of 15% then costs about 1% of the requests. On Linux 6.7 to 6.14, add `rto_min 44ms` to the routes between all nodes, so that
a loss of a few percent costs almost none.

After a cut, a link does not wait for TCP's back-off. The end that dialled knocks at the other's port every 50 ms, and dials again once that answers.

## When a ranker fails (integration)

| the ranker | the request | the host |
| --- | --- | --- |
| errs or throws in the baseline | is tried on another host, or refused in time | gets less work |
| errs or throws later | is answered at the deepest depth that was completed | carries on, and gets less work that wants that scorer |
| hangs | the same, before its deadline | takes no work while hung calls hold all its lanes or all its allowance, and still exits on SIGTERM |
| is gone, or says `UNAVAILABLE` to `Describe` too | is tried on another host | takes no work until `Describe` is answered again, and lends out its part of a divided budget |
| is far slower than forecast | is answered if the call ends in time, and may also be tried on another host | the same, until a call ends |
| makes an answer of over 16 MB | gets the depth before, or for the baseline an error | carries on |

A host stops using a scorer that keeps failing, but only for the kind of request that it fails on. A kind is a surface, a tenant and a range of values that spans a factor of 16.
After a second of nothing but failures, requests of that kind get their other depths, and `explain` says `FAILURE`. The host tries the scorer again within a second.
Once a scorer has failed on three kinds without a success, one failure is enough to withdraw it from any other kind. If the scorer fails quickly and a lane is free, the host
still tries it, provided that the request's best other depth is completed on the way.

A gRPC call that overruns by `--patience-ms` (500) is cancelled and counts as an error. A thread cannot be cancelled:
its lane returns when `Score` does. After `--hang-s` (30) in one call, the host drains and runs its program anew. If its other lanes still serve, it first waits 1 to 16 times as long, by a draw or by its number, so that hosts restart in turn. `RunHost` returns `Aborted` for that, and `HostMain` does it.
If `Begin`, `Open` or `Conclude` hangs that long, `HostMain` restarts without a drain, and `RunHost` ends the process with code 1.
A scorer's first items for a request run alone, so one that hangs it from the start holds one lane.
`INVALID_ARGUMENT` in the baseline is not a failure: it goes back to the caller
as a malformed request, and is not tried again. Lane time that it has taken by then counts as demand.

## Estimates (integration)

A request may carry an `estimate`: the expected quality of each depth, and what an item costs in each scorer. A depth
that is left out is not bought, and a name that the policy lacks draws a `warning` in the answer.

State costs in any unit that you like. For example, if your requests usually state 10 for a scorer and one states 40, that one is planned at four times the usual cost.
For each caller, surface and scorer, a gateway divides the stated cost by the mean of the stated costs, and multiplies it by the mean of what hosts measured.
No request is planned at less than an eighth of the usual cost. A scorer that is left out, or stated as 0, is planned at its measured mean.

State the cost of one item, however short the list is. Tariff plans a short list as if it were full, so that a run of short lists does not make items look cheap.

Where the gateway has no measurement to go by, the host runs the scorer as a *probe*: it scores one item, and then short calls, until it knows the cost.

| a scorer is probed | and the request is planned by |
| --- | --- |
| until a host has measured it for that caller and surface | the policy's figure |
| once three statements in a row, over 0.4 s, are more than eight times above or below the usual, as in a new unit | the usual cost |
| for one request in 32, and then ever more seldom, while it seems too dear to run | the policy's figure |

The stated cost may be true, so a host starts a probe only if its allowance has room for one item at that cost. It reads the figure as microseconds, until it has
learned the caller's unit from the baseline's first scorer. A known caller's figure is read in its former unit, unless it has risen over 64-fold to about the usual cost in microseconds. A busy host that lacks the room buys less depth for up to 3 s, so that the caller's next request can be probed.

| a host at allowance `a` | can probe a stated item of up to |
| --- | --- |
| lanes times `a` is at least 0.96, as with two lanes by default | any length |
| less than that | 0.69 s times lanes times `a`: 0.62 s with one lane by default |
| under a divided budget | 0.39 s times `a`, at a deadline of 180 ms |

The first row holds however busy the host is. The other two are for an idle host, and their limits fall as baselines fill it. A request that states a longer item is refused with `NO_TIME`.

A probe is wasted if the work turns out to be too dear to finish. A host spends at most 2% of its allowance on wasted probes, so a request may have to go without one. That happens only if
its own surface, or two other surfaces of its caller, have just wasted a probe. The request then loses that scorer's depths, or is refused if the baseline needs the scorer.
Where calls cost time, a probe's extra calls come out of the same 2%. Beyond that, a request runs unprobed if its statement agrees with the policy's figure, or a like one of its caller has just been borne out.

Given outcomes, the fleet learns to correct the estimates, or to do without.

Without an estimate, the gateway asks its `--model`. With `--model none`, the default, the request gets the policy's mean
qualities, so until a model is learned only its `value` and its surface's weight set it apart. To try an estimate on the demo:

    tariff rank --features 200,90,1 --fields '{"estimate": {"quality": {"200_none": 1, "800_large": 2.5}}}'

## The upper bound of a cost (integration)

The host puts only as many items into a call as the lane's budget could hold at the bound, divided by the class's `speed`. A call always holds one item at least.

Items that are known to exist lower the policy's figure in that bound, to five times what they cost. Those are the items that a gRPC ranker returns, and a request's candidates in its first stage.
A bound that is far too high makes calls small and takes depth away, so state each class's `speed` too.

If you declare no bound, the host assumes one for each request's first call, and for every shared call:

- The bound is `item_cost_us`, or a fifth of the highest cost that the host has measured for several seconds in a row, whichever is more.
- The host assumes that a stage of the baseline takes one deadline at most.
- If the host measures under half of `item_cost_us`, it may only have seen short lists. It then also leaves room for ten times `item_cost_us`, as far as its baselines stay on time in the smaller calls.

If a call runs over tenfold and overspends all the same, its host leaves room for that to happen again. This costs depth, and lasts for 15 s. Each repeat makes it last longer, up to 16 minutes.
To avoid it, state such a request's cost in its estimate.

## Deadlines (api)

A request has the least of its product's deadline, its `time_left_us`, and what is left of the call's gRPC timeout. The
gateway aims to respond a little before that: 10 ms with a 180 ms deadline. It does not know how far away a plain
caller is, so a distant one should take its round trip off `time_left_us`. The time that a call may have waited in
the gateway's socket counts, so one that expired during a pause or behind a backlog is refused. A `Rank` call whose message
has not arrived after seven eighths of its gRPC timeout is refused unread, with `NO_TIME` and no `request_id`. So is one whose uncompressed
`payload` or `candidates` are still arriving after seven eighths of the policy's deadline.

A `provisional` stream that states less than the product's deadline gets no such margin, and must fall back on the baseline by its own timer.

## Limits (api)

| requests in flight in a `Client` | 100,000 | the same. A burst of thousands gets down to three quarters of its timeout, and what its thread could not end in time is `OVERLOADED` |

## Change things safely (operating)

A change is **stored** once a majority of the store has it, and is made only once however often the command retries. It is **in force**
in a region once every matcher and host that could be getting work has applied it, and for a freeze or a model's rollback, once every gateway has that model. After a cut, spend over a sliding second needs one more second to fit.

`apply` and `rollback VERSION` keep today's drains, floors and pin. A rollback is a change too, so a second one undoes the first.
It passes over a cap's timed start or end. It also passes over a restore or a refill, but exits with 2 if the change or the version that it needs was lost there.
`price clear` and `undrain` remove only what was set under the same name.

A change that would leave no running host to serve is rejected. The hosts of a silent matcher do not count as running.

A change that is forecast to refuse baselines exits with 3 and stores nothing, unless you add `--force`. That is so if no running host has a baseline's scorers, if a baseline
takes longer than its deadline at the stated costs, or if the baselines have too little room at the present traffic, or at the last plan's if that is higher.
A cut of a budget may be an emergency, so it is made after a warning on standard error. While there is no traffic to go by, every cut draws one. `--dry-run` rejects and warns alike.

Keep `tariff` at the coordinators' release. `show`, `diff`, `apply` and `rollback` exit with 3 if the stored policy has a setting that the command does
not know, and coordinators refuse an older command's `apply` if it would drop one.

## Shares (policy)

- A short stall of a ranker gets no request refused. If a baseline overruns its forecast by over 100 ms, and by over four times the usual cost, the tenant repays the
  overrun later, from the unused part of its share. About 2 s of lane time can be deferred in this way.

## Many products (planning)

These rules keep reports and solutions small:

| what | rule |
| --- | --- |
| segments | The largest products have fine segments: 48 products in one region, and four in twelve. The rest have about an eighth as many segments, and are planned only into the four nearest regions that hold them. |
| reports | Every report counts every product's requests. The details of about 40 KB of products go with it, and no product waits over 4 s for its turn. |
| pools | A region's plan prices up to 128 pools, and the fleet's up to 1,536. Past that, the smallest of each class share a planned price. Matchers still price each by itself. |
| solutions | A large one runs on a thread of its own. It is dropped if the fleet's part of the policy changes meanwhile, but not for a team's edit. |

## Requests that never run (planning)

The planner counts a request as demand only if more lane time could have served it. A request that waited for a lane, or was refused at the hard limit, therefore counts.
Those below draw no budget and raise no price.

| a request that was | how it counts |
| --- | --- |
| refused for its tenant's share | It never counts. |
| rejected by the ranker, or failed by it | It counts only for the lane time that it took: four that each took a quarter of a baseline count as one. Failures count in full while the matcher answers nothing else. The matcher's prices leave all of them out. |
| cancelled | If that came within a pulse of its arrival at the matcher, it counts only as far as it had time to run. If it came soon after the baseline, the planner counts it, but the matcher's prices do not. |
| given less time than the policy's patience | It does not count if even an idle host could not have finished it. Nor does it count if it was refused while the matcher answered others, and baselines took no host past its allowance. |

## Dividing a budget (planning)

The planner counts the hosts that matchers report, and the plan states *wishes*: the lanes that each class of each region should spend. A wish grants nothing.
Leases follow the regions' wishes, and matchers follow the classes'. An operator's cut shrinks the wishes in its own version, so it needs no planner.

A divided budget goes where lane time is worth most, but each region keeps enough for its baselines, and then for its part of those in reach should another be lost. Reach goes by the time that requests have left, and by `max_abroad_share`. If the
baselines do not fit, it goes where it answers the most requests.

A host on a small allowance cannot finish deep work by its deadline. So each pool's part goes to a small *crew* of those that run, and the others *rest*.

| case | what happens |
| --- | --- |
| A host is drained. | It hands its allowance to its matcher's other hosts in steps. Until then it takes the baselines that they have no room for, and `--wait` waits. |
| A host is silent or much slower than its pool, or its ranker fails every request. | Its matcher gives its allowance to other hosts, resting ones first. This needs no planner and no store. |
| A matcher is drained, or its live hosts cannot spend its lease. | The planner moves that to other matchers. |
| A matcher dies. | Its hosts move, and its lease follows them. |
| A region is silent, or a matcher and its hosts are. | Their leases move after 6 s. Their floors are stranded, since they may be serving behind a partition. |
| They have also missed a cut. | The others *withhold* depth to make up for that. Baselines lose nothing. |
| A class has turned slow, and lost its allowance. | It keeps enough for a few baselines a second. Once those run quickly, it gets its part back. |

## The host (architecture)

1. Baselines run first, by deadline, and interrupt optional work, but for a call that cannot be stopped.
2. Whenever a lane comes free, the host takes its requests' remaining steps in falling order of worth per cost. It cuts a step that does
   not fit before its deadline beside the better ones, and stops at the first step below its price. A request whose time is running
   out goes before those whose steps are worth far less. In a long queue the choice stands for up to a tenth of the deadline, and new requests
   are held to the same price, unless they need others' room or the price has moved.
3. Its price is its matcher's price for its pool, times a factor that rises with its backlog. It is never below the operator's floor.
4. Prices only steer. The budget is kept by a meter, which is an exact record of each lane's last second. Optional work also passes a
   token bucket, which holds its mean to the allowance and leaves room for baselines. Under a cap, depth also repays
   what baselines have overdrawn, up to 0.36 s of the allowance.
5. The host measures its own speed and each scorer's cost, for each product, and corrects the estimates by them. If requests can
   share calls, each stage has a due time: 0.3 of the deadline for a baseline, and otherwise early enough to leave each
   later stage a third of the request's time. A call starts when it is full or a stage can wait no longer. A baseline takes the rest of its
   first stage along if that is cheap beside a call.
6. Work that is thought slow is not run, and so not measured. After 5 s without a measurement, the host therefore chooses work by the
   policy's figure if that is lower, while it still sizes calls by its own. After 15 s, an idle host probes a scorer that no figure lets in,
   unless one item would keep baselines waiting. A caller's cost that has not been measured is probed too.
   Probes that fail may waste 2% of the allowance. One folder holds all these rules.

## Beats and plans (architecture)

A small fleet sends every beat and version over every link. A *wide* one, with over four regions or 64 gateways, spares those that it seldom needs.
These links then have fewer beats, and may be silent for that much longer:

| link | time between beats |
| --- | --- |
| from a gateway to a matcher that is a whole deadline away | 250 ms for each other region |
| from a gateway or a caller to a region that it does not use, while three nearer ones serve and have room | 250 ms for each other region |
| from a gateway to a matcher that has many | 250 ms more for each 250 gateways |
| between two coordinators that both hear the planner | 500 ms |
| the second of the two between a pair of coordinators | 2 s, while the first works |

News does not wait for a beat. A matcher tells it to 128 gateways or more at a time, and first to those that send it work.

In a wide fleet, a plan goes from the planner to the other coordinators, and an operator's change from each of them to all the others. Each passes both to its routers.
Any other link carries a version only before work, to a peer that has no way of its own to the store, or to one whose beats still lack it after a round trip and 150 ms.

## Failover (requests)

1. **Timeout.** A peer that leaves a request unread, or sends no pulse while it owes an answer, is ejected until it has read all that it was sent.
   The timeout is a patience, and longer where all peers are slow.
2. **Probe.** Peers fail together, so that peer's quiet neighbours are probed, and are doubtful until they reply.
3. **Resend.** A request whose peer has timed out goes to another. It is *hedged* sooner if its peer is overdue and the last useful
   moment for another way is near. Just after a fault, one that has no time to find out goes to two regions at once. Each hop makes at
   most four attempts. A host that was hedged for being late is ejected, unless it has answered eight other requests meanwhile.
   Ejections in a row grow longer, but end when a request with no other way finds the rest crowded.
4. **Budget.** After a first burst, resends are at most 3% of a node's requests. For faults, the burst returns in about a second in which no resend is wanted, and a peer that is plainly down has a second one. Resends after a closed link, or from one that loses packets, are free.
   A matcher also leaves at most 32 copies unread at a host, whoever made them, and holds the rest until the host has read those. It does not warn
   its sender of a host that only has much to read, as long as its hosts go on answering. Nor does a gateway warn a caller of a request that only waits its turn while no cell has room.
5. **Cancel.** The first answer wins, and the other attempts are cancelled down to the lane.
6. **Busy.** A refused request goes to another peer. A matcher whose hosts all have long queues refuses at once if the gateway knows of
   room elsewhere. A node with no good way left warns its sender, which then resends. If the matcher's hosts are silent, a gateway picks
   another region when the request would have no time to go there later, or has a casualty. So it does for the last try.
7. **Blame.** A host whose ranker fails is ejected, for longer each time, once another host has served the same request. A host that still holds
   a request, or crashed, hung or turned `UNAVAILABLE` with it, is its *casualty*. All hops share that count, and at three the request is sent to no more. A matcher
   with two hosts that stall leaves the last try to the gateway. Each host that fails meanwhile without the request excuses one that failed
   with it, so a dying rack condemns nobody. Three routers that die with a request stop it too.

A request is *short* if its caller or its product gives it under three quarters of the policy's deadline. Patience, pulse and reach then go by its own time.
Peers pulse by the policy's deadline, so a node that awaits a short request's answer probes its peer for the pulses in between.
Short requests have budgets of their own for resends, one for each doubling of their time.

The `Rule.*` tests in `tests/mesh/` show the messages of each rule.

A first attempt follows the plan and the prices. A later one goes to the peer with the shortest way to a host, counting its lag.
A router that lags far more than the others loses traffic, and another then takes over. When all are slow, nothing moves.
A matcher likewise keeps first attempts from hosts whose link has turned slow, and the most valuable ones from hosts that keep stalling.
If every way refuses for lack of a host, the last tries are spread over the time that is left.
A request that could reach no room through its gateway goes straight to another region that has some. A region that is still coming back
gets no planned share, but takes the requests that have no other way.

## Overload (requests)

Each pool has its own queue, and a request is refused only if it finds no place in any pool that holds its product.
A queue is measured against the policy's deadline, or, while short requests are in it, against the harmonic mean of its requests' timeouts.
The short timeouts of less valuable requests do not count against a more valuable one.
A request with clearly more time than that mean is refused only once requests wait for half of its time.

1. **Pressure follows transit alone.** It rises at once and falls over about a second. Nothing adds up, so gateways that see the same delay agree.
   Time on a caller's own link is no transit, and shortens only that caller's deadline.
   Nor, after a second or two, is a steady delay that a link to a matcher has gained at one stroke.
   On a link that loses packets, each percent lost excuses 20 ms, unless every reply meets that delay.
2. **Up to 1, it is the share of requests that get no depth.** Matchers then pack baselines onto few hosts, so that the rest sleep.
3. **Above 1, some are refused.** That takes a transit of about a third of the deadline. Each library is told what share of its own requests
   that is, and keeps them back, so they cost the fleet nothing.
   A library also limits what it leaves unread at a gateway that sheds, or that has been behind for most of a deadline. The least valuable request may then wait
   there for a quarter of its time, and the most valuable for 0.45 of it. The gateway holds plain gRPC calls to the same waits. But their caller keeps nothing back, and a gateway spends nearly half as much on
   refusing a unary call as on serving it. So use the library or the proxy where a gateway may be overloaded.
4. **A stall is not a shortage,** and shedding does not cure it. So only delay that lasts counts. But once that has reached half the
   deadline, any rise above the usual takes depth away, and it returns only slowly while the delay stays above the usual. That ends when depth has been back for a second.

## Batching (requests)

A busy router or client library reads and writes in turns, which saves most of its processor time. It sets the time between turns by itself, up to 4 ms:

1. Under light load nothing waits.
2. Otherwise input waits for up to a 45th of the deadline, or less if the load is moderate and recent requests were in a hurry. Those with half of the deadline left can always spare 1 ms.
3. While the process has to wait for cores, a turn with under 16 messages waits up to twice as long.
4. A turn that has 128 messages, and 16 more for each socket that it reads, waits for no more. So waits shorten again as the load rises.

A library gives one turn's requests to one gateway, up to 32 of them, so that they share a write.

A very busy router's retries wait for its next turn too. A router's `--batch-us` replaces the time in rule 2, and turns rule 3 off.

Under a matcher with 3,000 requests a second or more, a final answer that took its host over a seventh of the deadline waits for the host's
next write. That leaves the median alone. Wherever hosts read their requests late, for lack of processor time, quicker answers
wait too. None waits into the last three eighths of the deadline.

A host that gets several requests in each pulse also spaces its writes, by one pulse or 4 ms, whichever is less. Refusals, and answers that are short of time, go at once.

## How the hosts are chosen (handoffs)

1. The matcher asks each of its pools what each tail would cost, and adds that to each first host's charge for the head. It compares the result with running the request whole.
   The two parts may take 0.8 of the time left, and each host gets half of the remainder for its queue.
2. The first host is told what each head would be worth once a second host has finished it. It may still go less or more deep, or run the tail itself.
3. When it has finished, the matcher chooses the second host at the prices of that moment. If no step is then worth its price, the first host's answer is final.

## later, as many as fit in a request of 1 MiB: (learning)

Report the zeros too: whether an outcome is reported must not depend on it. When it is reported may, as with dwell times or clicks that come
before zeros, since a receipt has its answer's time. The fit and the lift then use only answers that are old enough to have nearly all their outcomes, so learning lags
by the longest delay. A new fleet learns nothing until the reports of its first answers thin out, since it cannot know before then how late the rest will be. Reports that are all equal are believed only after two hours, since others may follow. A repeated report counts once. An outcome that is far from
the rest is left out, unless its size recurs, as a click's does, and is within 10,000 times their spread or the policy's gains.
A damaged report, or one from before a change of its product's depths, is counted in `rejected`, with the cause in `why`. `accepted` does not mean
stored, since outcomes are sampled. A receipt is not secret: it holds the request's features, value and surface.

## How it works (learning)

1. Gateways send samples to the planner, about 2,000 a second whatever the fleet's size. It holds those of the last 100,000 answers.
   If delays follow the outcomes, it holds a random part of the answers of three such delays instead, and learns nothing from receipts older than itself.
2. The planner fits each depth's gain and each scorer's cost as a cubic of a few inputs: features, surface, value and any supplied estimate.
   It compares only requests that are alike and near in time, so that neither the choice of a depth nor a drift or a step in the level of all outcomes is taken for its effect. Wild estimates are left out.
   Where outcomes are rare events, it waits for ten to thirty of them, or for 10,000 outcomes.
3. It stores a fit, and sends it to the gateways, only if it predicts held-out samples better than the model in force: by two standard
   errors, or by four if it has under half the samples. A depth or scorer that the samples lack, as after a pin or a restart of the planner,
   keeps what the model in force knows. With a few samples, it moves towards the fit in proportion to them.
4. While outcomes come, a few requests explore the depths and scorers that have too few of them: 30, or up to 2,000 if the noise
   is large beside the gains, or a first fit leads but has not won. If the price keeps cutting them, some bid above it, floors included, for as large a share of the lane time.
   Budgets and deadlines bind them. Under a pin, none explores.

No request explores, or is held out at, a depth that its estimate leaves out. One that lacks the holdout's depth counts on neither side.

No request waits for this. Without the planner, gateways keep their model, and one that starts then has none. Until a model is learned, a
request without an estimate gets the policy's qualities, or else each depth's mean over the estimates that list it.
Failing both, gains are guessed
from costs, and `tariff status` says `GUESSING`.

## Signed versions (security)

Coordinators and relays sign each version that they pass down, with `coordinator.key`. Routers and hosts take no version without such a signature,
and close the link that offered it. One signature covers the whole version and each region's part, so a host checks its own part alone.

The signer's certificate must come from an authority in the node's own `ca.crt`, and must not be revoked. It may have expired, so that a fleet
without coordinators can still restart its nodes. The signature carries the intermediates of the signer's `coordinator.crt` and `ca.crt`.

Routers keep each signer's signature, and exchange them, in a wide fleet once a version has lasted a second. A node that distrusts one asks for the others, and holds that link's messages back for up to a second before it
closes the link. A coordinator with a renewed key signs its version again at once, without the store or its colleagues, and routers pass that on.

A signature shows that a version was stored, and not that it is current. So a matcher or host that restarts sends a random nonce with its read, and
a coordinator signs the answer together with that nonce. Routers pass the answer on, and can neither change it nor use it again. Its signer must be trusted as a version's is.
A host takes its matchers' word instead only if it has `--matchers`, all of those agree, and none of its `--coordinators` says that a read can be had.

## Damage (store)

Versions and models carry checksums. A guard checks those, the pages of etcd's database, and that each change in the history follows the one before it.

| when | what damage leads to |
| --- | --- |
| a member stops, or is about to found | Another founds. So too if the others' databases have what this one lacks. |
| a founder replays its log | Versions that etcd passes over are written again. |
| a learner gets the leader's database | It asks for another leader, and joins again. |
| a member runs: every 2 s, and up to 2 minutes apart for a large database | It says so in `store status`, and restarts once the others can spare it. |
| a coordinator reads, or `backup` saves | Another member is asked. |

A member's former copy is deleted only once its successor is seen to hold all that it held. Otherwise it stays, as `damaged-*` or `other-*`.
