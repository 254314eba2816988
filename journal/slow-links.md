# Links that are slow but not silent

## The problem

A run on 112 machines refused 76 requests within half a second, and we suspected one machine's network. On twelve machines, holding
one to 55 Mbit/s for 2 s cost 110 refusals. The simulator had no such fault, so we gave it a rule that delays packets
(`tests/failures/slow_link.h`), and followed the refused requests message by message.

The slow machine has a cell's hosts and owner, the next cell's standby, and one of four gateways. A lost region's users come from 25,
75 or 120 ms away, on a deadline of 180. We found four faults.

1. Gateways rightly moved the cell to its standby, on a sound machine. Its round trip to the hosts then grew to 260 ms, and it took
   that for distance: it sent work with negative time left, waited it out, and pulsed faithfully meanwhile.
2. A router stated the lag of what it *read*. Nobody counted the delay of what it *wrote*, so a machine that was slow to send kept its
   share for good, as long as the delay stayed under a patience.
3. A peer that had caught up was trusted at once, though each of its messages was still 100 ms late.
4. A retry preferred a region that left 2 ms to a sibling of the silent gateway that left 35.

## Options

| option | why, or why not |
| --- | --- |
| Put the delay into the round trip. | It is the least of eight samples, two seconds old. A shorter memory would let one stall move routes. Not built. |
| Count the age of the oldest unread request. | It sees both directions, but only on a busy link, and an avoided link is idle. Not built. |
| Add the delay to the peer's distance, which avoids it altogether. | An overloaded router shows the same sign, and all its callers would swamp the next at once. Not built. |
| Count delay that *stands* as lag (chosen). | Stamps give each message's delay already. A stall's backlog is read in a moment, so delay counts only once every message has been late for as long. |

A matcher also waits at most a patience for a host's round trip, and adds its hosts' standing delay to its own lag. Late replies never send a caller
abroad, since a caller that is itself overloaded sees them from every gateway.

## What it gave

Simulated, 96 hosts, the link slow for 2 s, sums over four seeds that we had not developed on. Together they send about 58,000 requests in those seconds.

| refused, before; after | users 25 ms away | 75 ms | 120 ms |
| --- | --- | --- | --- |
| 1,200 messages a second each way, roughly a quarter of its need | 459; 0 | 400; 4 | 829; 266 |
| 2,400 | 0; 0 | 34; 2 | 684; 459 |
| 25 ms more on the way out | 0; 0 | 0; 0 | 384; 62 |
| 100 ms more on the way in | 0; 0 | 453; 33 | 1,277; 278 |
| all eleven kinds that we tried | 459; 0 | 990; 55 | 7,298; 2,235 |

In the runs that we traced, what is left was already on its way when the link turned slow, as with a gateway that falls silent. A link that is short
of bandwidth looks sound once it is spared, so it is tried again after about 1.4 s, and users 120 ms away pay again. A longer memory after a relapse
would help there. We did not build it.

## On separate machines

Twelve virtual machines of 4 cores ran 1,128 hosts at 56,400 requests a second for 12 s. East was killed at 3 s, and one of central's machines was held to
28 Mbit/s from about 5 to 7 s. We ran 88edf54 and e7bac16 in turn, on three seeds.

| | before | after |
| --- | --- | --- |
| refused, of about 676,000 | 8, 10, 18 | 0, 0, 0 |
| share of optimum in the worst 3 s | 0.948, 0.950, 0.942 | 0.961, 0.961, 0.948 |

## What it costs a starved fleet

We confined 360 real hosts and their routers, at 18,000 requests a second, to fewer and fewer cores. Each pair ran side by side for 24 s, once.

| cores | 10 | 9 | 8 | 7 | 6 | 5 | 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| refused at 88edf54, thousands of 432 | 0 | 0 | 38 | 57 | 121 | 179 | 218 |
| at 389e121 | 0 | 5 | 51 | 84 | 164 | 212 | 274 |

Both collapse, since retries cost processor time too, but the newer does so sooner and further. On 8 cores we then turned the changes off one at a time, three runs side by side.
Runs of one setting differ threefold. Without standing delay the fleet refused the fewest in six batches of seven. Turning it off at only the library, the gateway or the matcher's hosts
showed nothing clear.

Our guess is that a node which is behind sees delay stand on its busy links and not on its idle ones, and so moves cells to their standbys, which costs it more. Counting only the delay by which a link
exceeds the node's other links would avoid that. We kept standing delay. Counting the moves later showed that it was [a small part of the cause](sluggish-regions.md).

## A wrong turn

The change made `SlowMachine.AnOwnerThatLags*` fail on 10 of 20 other seeds, against 2 before. Gateways now left the slow owner so soon that its mean
lag still consisted mostly of prompt samples from its busy time, and they came back when the standing delay faded. The mean now weighs time, not
samples. That test then passed on all of 24.

## A cut is no slow link

After a cut of 100 ms each host's backlog arrives when its own TCP timer fires. The matcher pools its hosts' samples, so it saw late messages
and no prompt one for 25 ms, stated that as delay that stays, and lost its cell to the standby for a second. `SilentLink.*` passed only on its own seed.
A wait of over two patiences now counts only as far as that host's own link shows it to stay. The test then failed on 13 of 100 seeds, against 72 before.
In the cases that we traced, the rest is TCP's back-off after a cut of 700 ms, or a mean lag that takes over a second to fade. The standby serves meanwhile.

The pool erred the other way too. A slow way *to* the hosts shows only in the round trip, which is the least of eight, so a host that had been asked little still
looked prompt and cleared the rest. One whose last round trip was over a patience now gives no prompt sample. With 100 ms more on the way in, users 120 ms away lost a request
after the first half second on 1 of 60 seeds, against 6.

## A mean that dips

A gateway that stalls for 10 to 25 ms again and again has a mean lag near the 5 ms at which callers lean away. Whenever it dipped below, users 135 ms away
came back, and two stalls in a row lost their requests: `SlowGateway.GetsNothing*` failed on 11 of 100 other patterns of stalls. Such requests now go by the lag of the
last second, and 4 fail. A lower threshold for them might end those, but a sound gateway that batches under load could pass it too. We did not try it.

## Which copy wins

Tracing stalls of a whole fleet showed that 8% of requests ran more than once, and that the first *final* answer won. That is the shallowest. The
library now awaits the copy that gave the first baseline. With every process stalled a tenth of the time (`Stalls.OfAllAtOnce*/2`, twelve seeds), the share
of optimum went from 0.860-0.910 to 0.892-0.927. The losing copies still run to their end. Withdrawing them would take a new message at three hops, and
we did not build it.

## A gateway that wakes

After a pause of over 1.2 s its peers have closed every link, and it refused whatever it read before they were back. The library asks another gateway, but a
plain gRPC client has none. Its calls now wait for the first cell, within their deadline. A gateway that has had no cell for 1.2 s refuses at once, as before.
