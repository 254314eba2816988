# Groups of products, and the platform at scale

A platform of 150 products and 30,000 hosts got 0.90, and lost 8 points to the wrong class or handoff ([full-fleets.md](full-fleets.md)). The aims were 0.97, a plan in 1 s, and no node with more than a few hundred links.
**A calm fleet now reaches 0.97, and a tenth of the target gets 0.96 through all the faults.** [The misses](#what-is-still-missed) are at the end.

Figures are simulated unless they say otherwise, one run each, on 32 cores at a load of 20 to 60. From [the third cause](#and-a-third) on, it was 22 cores at a load of 50 to 120, which inflates processor times.

    bench/platform-scenario --hosts 250 > tenth.toml
    tariff lab simulate tenth.toml --no-scoring --check --explain --control

That is a new scenario, since the old one was not kept. It has 20 requests a second for each host, which is a fifth of the target's, on models that are dear enough to fill the hosts.
A scenario has at most 32 classes, so its accelerators are 26 pools that each hold a bundle of products, and not 500 pools.

## Was scattering the cause?

One region of 1,000 hosts and 100 products, without faults or a cap. The bound for any grouping is to put all hosts under two matchers, which needs no code: `--cell-hosts 1000 --machines free`.

| | share | lost to the wrong class | too shallow |
| --- | --- | --- | --- |
| 20 matchers, as it was | 0.818 | 8.4 | 8.6 |
| two matchers | 0.973 | 1.8 | 0.7 |
| `reference`, which has no routers | 0.978 | 0.4 | 0.9 |
| **20 matchers, with groups** | 0.979 | 0.1 | 1.9 |

The last row is seconds 8 and 9 of a longer run. So it was. Small pools of accelerators spent 2 to 9% of their time where the optimum spends 90%. A gateway picked a pool by the plan's shares, whatever the request was worth,
and nine requests in ten then went to a matcher that had only processors for them. We did not write out an assignment by hand, since that bound already left it nothing to show.

## The design

| choice | instead of | why |
| --- | --- | --- |
| A product's group is that of the pool that holds the fewest products. | the pool with the fewest hosts | Two canaries that hold everything would make the region one group. |
| Common pools are divided by the lane time that each group buys in the plan. | leaving them hashed, and only steering requests | A matcher with three shards of accelerators would have no more processors than one with none. |
| The plan has each pool's parts, and hosts draw theirs by weighted rendezvous. | naming each host's group | Hosts need no names in the plan, and a new part moves only the difference. Parts vary by chance, so those under six hosts are merged. |
| Shards still find their matchers by hashing. | naming matchers in the plan | Failover needs no planner, and did not change. A new shard can displace others, though. |
| A shard's key ends in its group's id, and gateways read it from the matchers' beats. | working out the placement | Requests follow hosts through a failover. |
| Groups lie outside a slice's signature. | a new digest | Matchers and hosts of 0.5.0 would reject every version from an upgraded coordinator. A router can already lie about the list of matchers. |

The alternatives were reasoned about, and not built. `ShareForFinishers` and the companies of several products are gone. A fleet of one product keeps its one company, so its runs are as they were.

## Groups that followed every plan never rested

The first build revised groups with each solution, and had only slack against noise. Hosts that move are missed or counted twice for a moment. A small pool then vanished from the count, its products bought elsewhere,
the groups changed, and more hosts moved. In 20 s, two in five solutions changed some group or part. The handshakes of a large move also got four to six requests refused, which free processors did not.

| the same region, as a fifth of its matchers and then the planner are killed | share | refused without cause |
| --- | --- | --- |
| as it was | 0.766 | 0 |
| groups with each solution, in two builds | 0.948, 0.925 | 6, 4 |
| **groups from the means of 10 s, in which a missing pool keeps its place** | 0.963 | 0 |

The last run is 25 s long, with its faults 2 s later. A new planner weighs groups by their present parts until it knows the demand, or it would move every host.

## Under a cap there was a second cause

We expected groups to cure the capped fleet too, and it fell to 0.91. A matcher divided its lease among classes by the *region's* wish for each class. That is right only if every matcher has the region's mix.
A matcher with the whole of a small pool gave it a twentieth of its due, so accelerators spent 0.3 to 0.5 where the optimum spends 0.85. The old fleet had a cap of 0.3, so this may have been much of its 8 points.
In a region with groups, each host now weighs what the plan allows a host of its pool. Leases did not change.

| one region of 250 hosts, through a cap and replaced hosts | share | under the cap, in calm seconds | wrong class |
| --- | --- | --- | --- |
| as it was | 0.817 | | 8.9 |
| groups | 0.917 | 0.91 | 2.5 |
| **groups, and wishes by host** | 0.964 | 0.975 | 0.5 |

Six other seeds, of 40 products and 10 s, went from between 0.81 and 0.84 to between 0.948 and 0.957. Half of their scored seconds have hosts missing.

## Links

| option | verdict |
| --- | --- |
| Link only to the matchers of a gateway's products' groups. | On paper. Every gateway serves every product, so that is nearly all of them. |
| Reach another region through two of its gateways. | On paper. It adds a hop and a level of failover to the request path. |
| **The plan names the far regions, and routes nothing there.** | Built. Most products were already planned into only four regions. |

With 50 matchers in each of 12 regions (`--hosts 100 --products 30 --rate 3 --calm`, and `--cell-hosts 4`), the busiest gateway has 305 links, where it would have had over 600. That run had two gateways a region.
With 25, a matcher would have about 125 from the gateways of five regions, some from apertures further off, and two for each of its 50 hosts.

## The whole scenario

| | share | calm seconds | refused without cause | processor time | memory |
| --- | --- | --- | --- | --- | --- |
| one region at full size, calm, as it was | 0.824 | 0.82 | 0 | 11 min for 18 s | 3.5 GB |
| three regions of 250 hosts and 150 products, as it was | 0.819 | | 0 | 4 min | 0.9 GB |
| the same, with groups | 0.933 | 0.97, also under the cap | 11 | 4 min | 0.9 GB |
| the same, on free processors | 0.950 | | 0 | 4 min | 0.8 GB |
| a tenth, with groups but wishes by class | 0.886 | 0.97, and 0.89 under the cap | 19 | 35 min | 6.3 GB |
| **a tenth: 500 products, and 12 regions of 250 hosts** | 0.921 | 0.97, and 0.93 under the cap | 14 of 2 million | 35 min | 6.1 GB |

In the last, nothing was late or overspent, and the cap reached the last host in 0.23 s. A gateway had at most 87 links, a matcher 255 and a coordinator 52.
The tenth was not run as it was, nor the full-size region with groups. The full size was not run: it would take over four hours of processor time, and about 40 GB.

## And a third

The tenth still lost 3 points to the wrong class under its cap. We suspected the division of a region's cap among matchers, which goes by their lanes. That was wrong: leases were within a fifth of the plan's wishes.
One region shows the loss if it has all 500 products. There the plan gave a pool of accelerators 0.9 of its time, and its matcher gave it nothing.

A matcher puts baselines first, with three standard deviations of room for each product's bursts. Hundreds of small products on the same processors each got their own, and the sum was the whole lease.
Products that have the same pools now share that room, so their deviations add as squares. Leases did not change, and a fleet of one product is as it was.

| one region of 250 hosts and 500 products, 3 to 7 s after a cap | share | wrong class |
| --- | --- | --- |
| room for each product | 0.91 | 6.1 |
| **shared room** | 0.97 | 0.2 |

The scenario now replaces 7% of the hosts, in eight waves. It had rounded that up in each class, to 17%, and started them in one instant. The lab's rounding is as specified, so it stays.
The next table's first row is with that easier scenario, the shared room and [a planner that rests](planning-in-a-second.md#starting-from-the-last-plan). The tenth was not run with each alone.

| | share | calm | under the cap | refused without cause | planner's cores | longest plan |
| --- | --- | --- | --- | --- | --- | --- |
| the tenth, through all faults | 0.961 | 0.970 | 0.967 | 2 of 2 million | 2.5 | 6.4 s |
| one region at full size, 500 products, seconds 8 to 15 with a cap at 11 | 0.966 | 0.974 | 0.971 | 0 | 2.1 | 0.7 s |

Neither was late or overspent. The full fleet was started, and stopped after 12 minutes of processor time at 28 GB, before its first second of traffic had ended.

## What a router costs

Time is the real processor's, in the role's code and in encoding control messages, for the busiest router of the first region (`--control`). Sockets and TLS are left out.
Memory is what the largest role freed when it was destroyed, by the allocator's counters in a patched build. Each router also holds a version, which is 8 MB.

| | gateway: cores | memory | links | matcher: cores | memory | links |
| --- | --- | --- | --- | --- | --- | --- |
| a tenth: 12 regions of 6 matchers and 250 hosts | 0.23 | 15 MB | 88 | 0.19 | 12 MB | 225 |
| one region at full size: 50 matchers and 2,500 hosts | 0.14 | 15 MB | 57 | 0.21 | 13 MB | 259 |

A region ten times the size costs a matcher about the same. A gateway of the full fleet would have [305 links](#links), and its time and memory there are not measured.

## On real processes

`bench/platform-scenario --hosts 50 --regions 1 --products 150 --calm` has 66 hosts. Each run was lengthened to 30 s, and is scored from its twelfth second. Simulated, it gets 0.969.

| load on 22 cores | share | refused, of 30,000 |
| --- | --- | --- |
| about 27, three seeds | 0.978, 0.974, 0.977 | 0 |
| 75 and 90 | 0.93, 0.87 | 34, 155 |

## Trying to break them

| attempt | result |
| --- | --- |
| A slice whose groups each claim the most shards | It was taken, with no bound on the sum. A region now has at most 16,384 shards in all. Signing groups would gain nothing while a router can lie about the list of matchers. |
| A report of millions of hosts | By reading, the planner would have made plans that no node takes. It now keeps to that bound. |
| Products removed and added, then a restore or random faults, mostly under a cap (`Regrouping.*`) | 36 seeds kept every promise that the test checks. |
| Real processes: 0.5.0 upgraded in halves under a cap, and its coordinators rolled back (`test_mixed_groups.py`) | The first run answered all 17,260 requests, and its highest second spent 1.02 of the cap. |
| Real processes: 150 products under a cap, as half the matchers and then the planner are killed, and two matchers pause | No wrong ranking, late answer or overspend. At a load of 90, 13 of 20,443 were refused in the half second after the kill, where the checker allows 2. All were for one team's two hosts. At a load of 27 none was, nor in three simulated seeds. |

## What is still missed

| miss | cause |
| --- | --- |
| A calm fleet loses 2 to 2.5 points as too shallow. | About 0.8 is the routers' processor time. The rest is not the routers' doing: on those 66 hosts `reference`, which has none, loses 1.8 there too, and gets 0.971. |
| After a region's loss under the cap, 1 point is idle, and 3.5 with three regions. | The lost region's leases must run out, since its hosts may only be cut off. In a longer run of three regions, spend rose from 0.62 to 0.82 of the lanes 6 s after the loss. |
| The cap's first second gets 0.93. | Most of that is shallow answers, while prices and allowances settle. |
| The tenth gets 0.95 for the two seconds after the last wave of hosts. | Wrong class doubles. A revision of groups is due about then, but we did not confirm it. |
| A large change of groups costs about 5 points for 3 s. The first cost the tenth its two refusals, at 2.3 s. | A group's new size can displace other groups' shards, and its accelerators and processors do not arrive together. |
| The tenth's planner needs 2.5 cores, and a plan 2 to 3 s of processor time on four threads. | Plans take 1.4 cores. The rest is its other work, such as taking in reports, which was not profiled. Half of a plan is [building the offers](planning-in-a-second.md#starting-from-the-last-plan). The first plan after a cap starts soft, and takes 6 s. |
| Placing a region's shards still takes their number times its matchers', on every node. | It is 5,000 hashes for 2,500 hosts, on each change. It grows with the square of a region, and not of the fleet. |
| Before a fleet's first plan, a gateway links to every matcher. | Only the planner knows where each product is held. |
