# Fleets that form themselves

The rules are in [the folder's README](../src/tariff/membership/README.md). All figures here are simulated.

## The problem

An operator listed every cell, with two addresses and ranges of host numbers. When both matchers died, their hosts idled: `routers_lost` got 0.892 of the optimum. It gets 0.991 without cells.

## The choices

Only the chosen options were built. The others were weighed on paper.

| choice | instead of | why |
| --- | --- | --- |
| A report is the registration. | a message of its own | Reports already reach every coordinator, through relays and neighbours too. |
| Lists are sent on change, and kept by source. | a heartbeat of the whole list | 300 matchers to 4,000 gateways each second grows with the square. With the last writer winning, two coordinators that disagree would flap. |
| A matcher without hosts stands by. | waiting for the hosts to move | A gateway notices a pause in 30 ms, and a host in about 200. A small region is one shard, and would serve nothing in between. The gateway's rules for a pair carry over whole. |
| A host asks when its work stays away. | faster beats; hints from gateways | An idle host pays nothing, and a busy one asks in one gap of 150. |
| Two links, and a search that doubles. | three links | Idle hosts cost what they did in a cell. |
| A gateway computes the placement too. | a ring of equal matchers | Its two links to a region could otherwise both be to matchers without hosts. |
| A host dials a coordinator only for the list. | keeping that link | Coordinators would hold 30,000 links. |

## Against a cell's standby

One region of 15 hosts at 750 requests a second, with two matchers. Half of the routers fail at 5 s of 11. Each figure is the mean share of the optimum over six seeds, which also pick the victims. No run refused a request or answered late.

| | none | they die | pause for 2 s | restart after 0.5 s |
| --- | --- | --- | --- | --- |
| cell | 0.9946 | 0.9919 | 0.9886 | 0.9917 |
| no cells | 0.9950 | 0.9910 | 0.9901 | 0.9910 |
| cell, budget 0.6 | 0.9956 | 0.9937 | 0.9902 | 0.9935 |
| no cells, budget 0.6 | 0.9955 | 0.9909 | 0.9889 | **0.9799** |

With 64 hosts and no fault, both matchers feed hosts where one did. The share is 0.9983 for 0.9990. In one seed, a request cost the matchers 99 µs for 66, and its host 301 for 239.

## Wrong guesses

- **That a restarted matcher could trust any version which no peer exceeded.** [It overspent](bugs/restarted-matchers-undid-a-first-cut.md). Hosts whose link closed, and did not time out, almost prove
  that they missed nothing, but a reset can follow a short partition. So with no cap and no read, matchers that all restart now wait. Cells have pledges for that case.
- **That a returning region's first host was swamped because its matcher waited too briefly.** Twice the wait gave 83 answers in 0.2 s for 80. [The gateway was at fault](bugs/first-hosts-swamped-before-the-lists-came.md).
- **That a standby only had to stop lending idle lanes** to hold a tenant to its share. That took it from 4.6 lanes to 3.4, where an honest one has 1.6, and was dropped. It needs the owner's figures.

## What remains open

[Slow matchers, needless moves and shares](refusals-without-cells.md) were mended later.

- A restarted host needs a read, since any matcher may have given its predecessor a later version. In a cell, the two matchers vouch for it.
- Under a cap, each version names every matcher's floor. From 32 matchers to 320, over 3 s with a first cut, a gateway's traffic went from 28 to 76 KB a second, of which versions were 22 and 53.
- Placement by pool is tested only in the library. Bounded loads and gateways' rings still take all shards to be of one size.
