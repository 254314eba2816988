# Products

This entry is the design, written before the code. [What came of it](#what-came-of-it) is near the end.
Each figure is marked. **Measured** is a benchmark of 0.3.0 on a busy machine. **Modelled** is a small Python experiment, which was not kept. Anything unmarked is reasoned.

## The problem

A policy has one baseline, one deadline and twelve scorers. Ads and feed must share one ladder of depths, so an edit by either drops the other's pending outcomes.
The aim is 150 products with 500 scorers, on 30,000 hosts under 300 matchers and 300 gateways in 12 regions, at 3 million requests a second.
The model of that fleet has 20,000 hosts that hold everything. Its 10,000 accelerators hold one product each, by a Zipf law of 1.5, so the median product has six.

| term | meaning |
| --- | --- |
| product | A name with its own scorers, depths, deadline, pin and learning. A `Pipeline` is one version of one product. |
| inventory | The scorers that a host's ranker says it has. |
| pool | The hosts of one class that have the same inventory. It has a price. |

**The invariant: a node has one pipeline for each product, and all that it keeps about a product is under that product's name.** An edit of one product leaves every other `PipelinePtr` as it was.
A fleet with one product takes the same path through the code as any other.

## The policy

```toml
format = 1
deadline_ms = 180                    # the most for any product, and the default
scorers.light = { item_cost_us = 15 }                 # these two lines are the product `default`, and may be left out
depths.base = { stages = [{ light = 200 }] }
product_weights = { ads = 2.5 }      # 1 each; multiplies a request's value, as surface weights also do
shares = { "product/ads" = 0.5 }     # a caller's share counts first, then a product's, then a surface's

[products.ads]
deadline_ms = 60
scorers.light = { item_cost_us = 8 }
scorers.large = { item_cost_us = 360, speed = { gpu = 24 } }    # else the class's speed for `large`, else 1
depths.quick = { stages = [{ light = 200 }], quality = 3.9 }
depths.deep = { stages = [{ light = 200 }, { large = 100 }], quality = 4.8 }
learning.holdout = { depth = "quick", share = 0.01 }            # likewise `disabled`, `pinned_depth` and `shadow`
```

A team's file has `format = 1`, `product = "ads"`, and the keys of that table at its top level. One function reads a product's keys in all three places.

| choice | instead of | why |
| --- | --- | --- |
| The fleet's deadline is the most that a product may have. | the longest product's | A team could otherwise lengthen every sublease and drain. `Snapshot::deadline()`, pulses to callers and leases keep their meaning. |
| Weights and shares are in the fleet's file. | the product's | They take from other teams. |
| Applying the fleet's file keeps the products that it does not mention, and says so. | replacing all | It is the rule for overrides. `--exact` and `tariff product remove NAME` remove them. |
| A speed, weight or share goes when the last thing that it names does. | rejecting the edit | It is the rule for drains. A team's edit must not fail for a line in another's file. A file that names something unknown is still rejected. |
| `default` stays in the top-level fields while they can hold it. | moving it into the list | 0.3.0's bytes stay as they are. With a deadline of its own it is `[products.default]`. To give both forms is an error. |

`policy apply`, `diff` and `validate` know a team's file by its `product` key. `policy show`, `history` and `rollback`, and `pin`, `model`, `status`, `rank` and the command that disables scorers take `--product`.
Without it, those that change something mean `default`, and a rollback means the whole policy. An operator can disable a scorer in all products at once, with the product `*`. A team's rollback is an apply of its earlier table.
`if_version` would fail whenever another team had made a change, so a product's change is conditional on `if_product`, the digest of the table that was read.

`tariff certs --teams ads/ann` makes a certificate with the kind (`OU`) `team` and the name `ads/ann`. It may read, call gateways, and make only the changes whose `ChangeRequest.product` is `ads`.
It is a new kind so that an older coordinator cannot take it for an operator's. Weights, shares, budgets, floors and drains have no `product`, and are refused if one is set.

### The stored format and its size

All new fields are absent from a state of 0.3.0, so its bytes, its digest and its slices, which are what a signature covers, do not change. A state that lists products has `format = 3` (2 means packed).
An older node then refuses it with today's clear error, and does not serve ads by feed's ladder. So the changelog must say to upgrade every node, store members too, before the first product is added.
The routes of an old plan are not read, so requests stay at home until the next. The plan's pools change how slices are cut, as leases also do, so both must come in one release.

| modelled, with random names | depths | bytes | deflated | inflate | parse | deflate |
| --- | --- | --- | --- | --- | --- | --- |
| 150 products, 500 scorers | 2,750 | 186 KB | 37 KB | 0.6 ms | 3.7 ms | 6 ms |
| 256 products like Fennel's | 6,400 | 445 KB | 84 KB | 1.1 ms | 6.4 ms | 15 ms |

Today each plan sends all depths again, to every host. At one plan a second that would be 5.6 GB a second, and a stall of 4 ms on each host.

| option | verdict |
| --- | --- |
| A host gets only the products that it holds, each with a Merkle path. | No. A host that loads a model would need a new slice, and 20,000 hosts hold everything anyway. |
| A version lists a digest for each product. | No. It adds 4.8 KB to every slice, and needs a way to ask for what is missing. |
| **One deflated pack of all products, which crosses a link only when its digest has changed** | Chosen. It is what `Packing` does for cells, which are about to go. |

The pack holds each product as bytes. A node parses, validates and builds only those whose bytes are new, and the state borrows the rest from their pipelines, as it borrows a whole policy today.
An edit then costs a node about 1 ms, and a matcher of 100 hosts 3.7 MB. A slice has the pack's digest in place of its products, under the signature. With its region's 44 pools it grows by about 0.6 KB.
A version without the pack is about 80 KB: 520 pools at 25 bytes, and up to 1,800 routes of two or three runs each. Fennel's is 44 KB (measured). A state with products is always stored packed.

| limit, checked by validation | most |
| --- | --- |
| products; depths in all of them | 256; 8,192 |
| scorers, depths and stages of one product | 12, 64 and 8, as today |
| with several products: expected hosts; gateways | 50,000; 512, because of [the links](#finding-a-product) |
| entries in an inventory, checked when the host starts or its ranker changes | 4,096 |

## Naming a product

| who | how | a program written for 0.3.0 |
| --- | --- | --- |
| a request | `RankRequest.product`. An unknown one is malformed, and the error names it. One that no live host holds is refused with `NO_HOST`. | sends none, which is `default` |
| a ranker's inventory | `ads/large`, `ads/*`, `*/light` or `*/*`, in `Ranker::Scorers`, `DescribeResponse.scorers` and `listwise_scorers`, and `Hello`. No name can contain `/`. | A bare name is `default`'s, and an empty list is `default/*`, so it gets no other product's work. |
| a host | `--product ads` makes its ranker's bare names, and its empty list, mean `ads`. | can thus serve any one product |
| a C++ ranker | `Begin` gets the product's catalog, and `Catalog::product()` is its name. `ScoreTogether` never mixes products. | compiles unchanged |
| a gRPC ranker | `ScoreRequest.request.product`, with the bare name in `scorer`. `DescribeResponse.products` may give each its own `answer_items` and `rank_weights`. | ignores both |
| `models.toml` | `[products.ads.scorers.large]`, and `answer_items` under `[products.ads]`. | has `[scorers.NAME]`, which are bare names |
| a `ValueModel` | `ForProduct(name)` makes a model for each other product, which adopts only that product's catalogs. | is asked only about `default`; the rest get mean figures and learn |
| a receipt or sample | Its `layout`. The hash takes in the product's name, unless that is `default`. | Its receipts stay valid, and none grows. |

### Work in flight

`mesh/layouts` stays. The alternative was to let work keep its old pipeline to the end. But an answer states its host's version, so it must not use a depth or a scorer that this version has removed or disabled.
A node that skipped the old version could not serve the work at all, and every table by product would become one by pipeline. That is more than the 92 lines that it would delete.

A node finds the pipeline by `Work.layout`, in one probe of a table. On a miss it finds the product by the request's name, and carries the work over as today. It remembers 16 former catalogs, plus one for each product,
so that an edit of all products at once loses none. Work for a product that has gone gets the error for an unknown product. A job that has begun holds its pipeline, and ends under it.

## Pools and prices

| a price for each | verdict |
| --- | --- |
| class | The two hosts with a scarce model are as cheap as their class, and fill up with work that any host could do. |
| class, with placement declared in the policy | It needs 150 classes, and is wrong whenever a host differs from its declaration. |
| class and product | One lane would have several prices, and go to the product with the lowest. |
| **pool** | Chosen. A lane has one price. A scarce model's pool turns dear, which sends other products' work elsewhere. |

A pool's key is a hash of the class and the sorted inventory, so no edit of the policy moves a host. A host that loads a model joins another pool. A new pool starts at the plan's price, or else at the mean of its class.
Floors stay by class. `Plan.class_prices` becomes the mean over the class's pools, by lanes.

- **Choosing.** A matcher keeps, for each product, the pools that have its baseline. It takes each one's least busy host, as today. Among pools of one class that offer the product the same depths, it asks only the host with the least price times congestion. So hosts that all differ cost a scan, and not an `Ask` each.
- **Moving prices.** Pools that share a product are connected. Each connected set has a `PriceLoop` of its own, unchanged inside, so a surge on one product's own hosts moves no other price.
- **Crowding** goes by pool. A request meets a crowded cell only if all pools that have its product are crowded, and is outbid only by the queue there.
- **Crews** are formed within pools, and each pool that has had work keeps a host awake. That closes `*ACrewRestsTheOnlyHost*`.
- **Costs.** A host has a `Pace` and failing scorers for each product, and no two products have the same `ScorerKey`, so calls cannot mix. A reply's `HostLoad` describes that reply's product, and beats take the products in turn.
  A matcher keeps paces by pool and product. It keeps one speed for each host, so what any product shows of a slow host steers them all.

## Finding a product

A gateway links to six matchers at home and two in each other region, which is 28 of the 300. In the modelled fleet, on three seeds:

| option | links of a gateway | |
| --- | --- | --- |
| today's aperture | 28 | It reaches the accelerators of 35 to 37 products of the 150. |
| matchers forward to each other | 28 | Not modelled. It adds a hop and a third level of failover, within 40 ms. |
| a directory through the coordinators, and links to two holders of each pool | 250 to 265 | A host that fails over is lost until the directory follows. |
| the same, with a link to each one's spare | 292 to 296 | |
| **all matchers** | 300 | Chosen. The directory saves almost nothing. |

So **with several products, a gateway links to every matcher within the fleet's deadline.** A matcher tells it each pool's inventory once, and each pool's load in its beats. No coordinator takes part, and a host that changes matcher is found at that matcher's next beat, which is sent at once.
Beats to 4,000 links [took two thirds of a thread](tenfold.md#a-thousand-gateways-for-each-cell), so 300 take 5%, or about 1% if links without work beat once a second. The same entry saw refusals with 400 gateways as they all started, so **test a matcher's restart at this size early.**

Traffic stays narrow, or writes would hold one request each. A first attempt makes three picks:

1. The region, by the plan's shares for the product, among those that have a pool with its baseline. The shares for a lost region, and recalls, are masked by the same set.
2. The pool, by the plan's shares of the product's requests, or by capacity if it has none. Capacity alone would send a scarce model's matcher only its part of the common hosts' traffic.
3. The matcher, by today's aperture and lean over the matchers that have that pool.

Later attempts take the best of all matchers that have the product. With one product, each region counts as one pool, and links and picks are today's.

A pool of eight must not be spread over eight matchers, each of which would queue alone. So a pool of `n` hosts takes only the first `max(1, n / 8)` of its region's shards, in its own rendezvous order.
Large pools cover all shards, so each matcher still has a mix of classes, and a small region is still one shard. This replaces a `Group` for each product. With several products the number of shards ignores `scarcest`, or two rare hosts would make a whole region one shard.
`n` is `PlannedPool.hosts`, which the planner changes only once the live count has halved or doubled. A pool that the plan lacks takes all shards.

## Mixed deadlines

A request with a short product's deadline is a [short request](../docs/requests.md#failover), and the gateway marks it as one. So patience, reach, the budget for resends and the probes for pulses already go by its own time.
To pulse by the shortest deadline that a link owes would save those probes, but changes every hop. Do that only if they show in a profile.

| what | goes by | why |
| --- | --- | --- |
| the clamp on `time_left`, a segment's age, latency buckets, and how long an answer may be held | the request's product | |
| the backlog target, and the charge for a tight plan | the mean deadline of the pool's last second of work, weighted by lane time | By Little's law, each product then keeps its own part of the backlog. `Work.horizon` carries the result, so the host's rule does not change. |
| the longest call, a probe's longest item, and a router's batch period | the shortest deadline that the host holds, or the router's version has, but no less than 20 ms unless the fleet's is | Everybody waits for them. The floor limits what one team can do to the rest. |
| the queue's deadline | the harmonic mean, as today, but for each pool, and over the requests in the same quarter of value or a higher one | A cheap flood no longer shortens it for others: `*ACheapFloodWithShort*`. |
| room in the meter | A baseline that can wait leaves room for what those with under half its time have lately taken in one patience. | `*VeryShortCallers*` |
| leases, drains, and the price loop's step | the fleet's deadline | |

The backlog matters most. On `products`, [`simple` got](platform-lab.md#honest-runs) 0.851 with 0.3 of the longest deadline, and 0.978 with 0.15 or 0.2. The last two rules about short callers rested on reading their tests. [Once built](pools.md#mixed-deadlines), the backlog mattered little, and room in the meter did not help.

## The cost of a request

An estimate and a match take 1.3 µs, a route 0.19 µs and a record of demand 0.025 µs (measured), beside tens of microseconds in all. Each works on one product's at most 12 scorers and 64 depths, so none grows.
A product adds one lookup by name at the gateway, and one by layout at each later hop. The rule to keep is that **no request, reply or beat loops over products or carries a list of them.** Tables by product are built when a version or an inventory changes.
The real risks are thinner writes, idle links (1.3 µs a request at a beat a second, and 5 µs at four) and cache misses. So compare whole processes at 1 and 150 products, and not only `EstimateAndMatch`. [That comparison](products-at-the-gateway.md#what-a-request-costs) found a third more.

## Demand and the solver

A plan for Fennel has 766 bids of up to 12 offers, and takes 15 to 17 ms in 16 evaluations. With 100 hosts it takes 10 to 11 ms in 11 (both measured, without `Allot`, in which the benchmark crashes). That is 190 rows for each entry region, of 128 bytes, and 1.2 to 1.8 µs an offer.
With a row for each product, the aim has 150 x 12 x 190 = 342,000 bids and 44 MB of rows. At 5 to 15 offers each, they take 2 to 9 s.

To choose a coarser key, we modelled 12,000 of Fennel's requests and three regions of one class each, which is the worst case for routing. Routes were planned from summed rows, and each region then cleared its own price on the true requests.
Worth is the gain over the baseline, against routing each request alone. Ranges are over three seeds.

| key | rows | worth | error of prices |
| --- | --- | --- | --- |
| today's: half an octave of worth per cost, and the knee | 201 to 206 | 0.994 | 1 to 2% |
| two octaves, and the knee | 68 to 70 | 0.991 | 1 to 2% |
| **two octaves, and the knee's last scorer** | 26 to 27 | 0.989 | 1 to 2% |
| two octaves, and the scorer that takes most of the knee's time | 23 to 24 | 0.989 to 0.990 | 2 to 4% |
| four octaves, and the last scorer | 16 | 0.979 to 0.981 | 8 to 10% |
| half an octave alone | 24 to 26 | 0.959 to 0.962 | 1 to 2% |
| two octaves alone | 7 | 0.956 to 0.960 | 2 to 4% |
| one row | 1 | 0.934 to 0.939 | 5% |

**We guessed wrong:** the first plan was to drop the knee and keep the levels. The knee says which hardware suits a request, and is worth three points. Fine levels are worth a quarter of one.

**Two grains.** A coarse segment is a fine one whose level is rounded to the middle of its two octaves, and whose knee is the first depth with the same last scorer. So the format stays, and fine rows can be folded.
[Planning for many products](planning-products.md) has the solver as it was built, with its measurements.

### Reports

Sums add up, so a product that waits for a later report loses nothing. One class, `Rota`, picks what each message carries: the products with most to say, until it is full, and first any that has waited 4 s. The largest always goes whole.

| message | always | in turns, up to | for the fleet, a second |
| --- | --- | --- | --- |
| a matcher's report | pools, and each product's count by source, up to 3 KB; an inventory when it is new, and every 4 s | 40 KB of `ProductReport`, about what a busy cell sends today | 26 MB over all regions, of which up to 2 MB reach every coordinator |
| a coordinator's sums | | 64 KB | 6 MB to the planner, from 24 coordinators |
| a gateway's report | totals, as today | 32 products of about 50 bytes; those that refuse go first | 0.5 MB |

A matcher that serves all 150 products has some 4,000 rows to send in those 4 s, which is 500 KB where the turns allow 320 KB. The 4 s win, so its reports are then about 65 KB.

`status` names the model that would add most. For each class in a region, and each product, the planner imagines one host of the class's cheapest pool with one more scorer, or with all that the product's baseline needs.
It fills that host with the bids that gain most for a millisecond, and subtracts the pool's price. That is about one evaluation for each class, so it is done every 10 s, and the best five go into the plan.

## Learning

Each product has its own `Estimator`, `Outbox`, `Learner` and `LearningDesk`. A `Learning` message names its product and is otherwise as today, so receipts, holdouts, judges and freezes are apart by construction. What they share is divided:

| what | today | with products |
| --- | --- | --- |
| messages | each 200 ms | Each product's go every `max(200 ms, 20 ms x products)`, so 50 a second on a link. They go at once after an edit of that product, and lapse after five periods or 5 s. |
| samples | 4 MiB a second | The same in all, divided max-min among the products. At 100 bytes a sample, each of 150 gets 280 a second. |
| windows | 128 MiB each, of four | 512 MiB in all, divided likewise |
| rounds | 0.3 s for 60,000 outcomes (measured) | One at a time, the longest waiting first. 150 products of 10,000 outcomes take about 8 s. |
| stored models, of 1.5 KB (measured) | the last 64, at `tariff/1/model/N` | Those stay `default`'s. Each other product numbers its own, and keeps 16 at `tariff/1/product/NAME/model/N`, so a busy learner evicts nobody. The guard's audit, seeds and backups must know that prefix. |

`status` gives a line for each product, and depths, scorers and learning for the one that is asked for. A product without a live host, or a host without a product, makes the fleet impaired, and is named. Metrics get a `product` label on counts, worth and lane time. Depths and latency buckets by product come only from the coordinators, so a router has a few series for each.

## What came of it

The roles' results and wrong guesses are in [pools](pools.md), [products at the gateway](products-at-the-gateway.md) and [planning for many](planning-products.md). All shared types and messages
came first, in 72be13c8, because a change to one rebuilds everything.

The pack costs what was modelled. These are three runs of `UnpackProducts` and `ReadSliceWithProducts` on a busy machine, with 150 copies of Fennel's ladder, which deflate better than real ones would:

| microseconds for a version | a plan | an edit of one product |
| --- | --- | --- |
| a router | 54 to 58 | 860 to 1,010 |
| a host | 145 to 210 | 465 to 545 |

A host pays more for a plan than a router does, because it validates and indexes each slice anew. The pack shares the cells' digest on a link, so a change to either sends both. That needed no new state for links.

Writing the operators' side changed three things.

- **A team cannot remove its product.** The design let it. But a removal drops the product's weight and share, so a team could have shed its limit by removing the product and adding it again.
- **A fleet's file is checked twice.** It may weigh a product that only the store has. So those names are resolved after the stored products have been added to it.
- **A change lists the products that it touched.** Comparing policies instead would have had a coordinator unpack up to 256 versions for one `history --product`.

## Room for handoffs and affinity

Neither is built here; [handoffs](handoffs.md) and [warm hosts](warm-hosts.md) have their own entries. These are the parts that the design above keeps open for them.

**One handoff.** A pool keeps each product's `ScorerSet`, and not only its depths, so a pool that has just the heavy model is already listed and priced.

1. An offer becomes a depth, a stage to split after, and two pools of one matcher. The matcher asks each pool for its cheapest charge for each tail of a depth, and adds that to each first host's charge for the head. That is a sum over pools, and not over pairs.
2. `Work.hand_off_after` asks the first host to stop there. Its final reply has `Reply.kept`, the items for the next stage. The matcher passes that answer up as a provisional one, chooses the second host afresh, and sends `Work.resume` with the stages done and the items.
3. The second job is wholly optional, and is never resent. If it fails, the held answer stands. `Answer.first_host` names the other host.
4. `Ranker::Resume(request, catalog, depth, stages_done, items)` returns `Unimplemented` by default, and the host's inventory says whether it resumes. A gRPC ranker always can. Both jobs must have one layout, or the held answer stands.
5. The solver's offers get a second seller, which adds terms off the diagonal within one region. Pairs multiply the offers, so they are generated at the present prices, as [the checker does](platform-lab.md#the-optimum).
6. A gateway's pool is then that of the request's last stage. Today's pick ignores value, so a scarce model's matcher gets a fair sample of requests and not the dearest. Order the pools by their buyers' mean level, and pick by the request's rank.

Large pools lie on every shard, so accelerators already meet hosts that can run their first stage. If both pools are small, hash both by their rarest product.

**Affinity.** `RankRequest.affinity_key`, or else the user, is hashed with the product.

1. The hash replaces the random point in each of the three picks, so the plan's shares still hold. The matcher is then chosen by rendezvous over all that have the pool, for which every gateway already has links. One product with affinity needs those links too.
2. The matcher also asks the key's own host, with the saving that `Ask` already takes. A crowded matcher, or a host's congestion, spills the rest, which bounds what one busy user can do.
3. A ranker reports a warm stage, and the host's `Pace` keeps warm and cold apart. A cold start is charged only to the share of requests that do not return, as `reference` does. Where the measured saving is 0, points stay random, because hashing [costs up to 4 points](platform-lab.md#honest-runs) there.

## What remains open

- Links grow with gateways times matchers, hence the limit of 50,000 hosts. Beyond it, gateways must be divided by product, or matchers must forward.
- Under a divided budget, a region's lease goes to matchers by what their hosts could spend. Where their pools differ, it should go by `PlannedPool.allowance`. Baselines have their floors either way.
- A team can still overstate its values. Only a share bounds that, as for callers today.
- The history holds 256 changes for all teams together, so a busy team shortens how far the others can roll back.
- When the learner's memory is full, a new product shrinks the largest windows.
