# From one machine to 236

[Another entry](earlier-figures.md#scaling) has the final runs of 0.1.0, and this is how we got there. [The last section](#the-rebuilt-request-path-on-148-machines) is about the present code.

## The steps

| machines of 8 cores | hosts on each | change | share of optimum | refused | late |
| --- | --- | --- | --- | --- | --- |
| 8 | 225 | | 0.565 | 146,754 of 4.0M | 38,803 |
| 20 | 150 | hosts yield to routers; the client keeps 1.5 ms | 0.864 | 5,182 of 6.8M | 696 |
| 20 | 150 | adaptive margins; the client keeps 2.5% of the deadline | 0.917 | 1,043 of 6.8M | 5 |
| 20 | 100 | the same build | 0.957 | 1 of 4.5M | 1 |
| 20 | 117 | the load calls two gateways, one on its own machine, and sends on a tick | 0.991 | 0 of 5.3M | 0 |
| 20 | 188 | the same build | 0.964 | 636 of 8.4M | 7 |
| 28 | 129 | planned lanes, batching by the deadline, new hedges | 0.991 | 0 of 8.1M | 0 |
| 28 | 188 | the same build | 0.929 | 4,820 of 11.8M | 18 |
| 28 | 161 | the same build, for the whole 150 s | 0.983 | 120 of 33.7M | 48 |
| 28 | 161 | the client keeps more back while it stalls | 0.984 | 1,005 of 33.7M | 0 |
| 76 | 132 | | 0.993 | 0 of 75M | 0 |
| 128 | 133 | | 0.993 | 817 of 127M | 8 |
| 128 | 167 | gateways lean away from lagging matchers; a returning region waits; tuned hosts; 45 s | 0.987 | 167 of 48M | 0 |
| 163 | 183 | a new gateway draws no callers to its first hosts | 0.988 | 1,111 of 225M | 1 |
| 164 | 183 | the same build, and no cell straddles machines | 0.993 | 45 of 225M | 0 |
| 188 | 160 | two cells a machine, Reno, compressed states, 4 ms batches, callers lean away from lag | 0.994 | 352 of 225M | 20 |
| 188 | 160 | the same build, without the four slowest machines | 0.995 | 26 of 225M | 13 |
| 172, and 64 for callers | 174 | what is long overdue ends before input is read | 0.994 | 6 of 225M | 9 |
| 112, and 40 for callers | 174 | 10 ms kept back from a request that has its baseline | 0.994 | 77 of 146M | 0 |

One run each, on shared machines whose speed wandered, so no single row's gain is all its change's. No run above 133 hosts a
machine was clean. The two runs with cells of 183 cost 211 and 196 µs a request, and the last three 207 to 210.

## Margins

On one machine, fixed margins of about 4 ms in all were enough. On twenty, 12% of all compute bought no stated depth and
the 99th percentile sat on the deadline. Hosts planned right up to their time, the reply then waited in two or three run
queues, and the caller had already settled for the baseline. Only the outward wait was being measured.

- **A larger fixed margin** (not built) would charge every quiet fleet, and at a deadline of 60 ms margins are already
  most of what is lost.
- **Taking each link's lateness off the time that it passes down** (not built) makes each hop give up at its own
  quantile, so that one slow hop loses the answer although the others had time to spare.
- **One margin that adds up on the way down** (chosen). Each hop adds a high quantile of how late that link's replies
  are. Only the host takes it off, so the hops share it. Wasted compute fell from 11.9% to 5.3%. In the simulator
  `steady` stayed at 0.996.

## One slow machine

Among a hundred machines, one is always slow. With a third of its time stolen, one made 48 responses late, all its own
client's: several stalls in a row add up to more than the fixed 4.5 ms that the library kept back.

- **A larger fixed hand-over** (not built) charges every caller, and costs points at a 60 ms deadline.
- **The longest recent stall** (not built) lets one pause shorten every request for seconds.
- **Three times a high quantile of how late the library's own timers fire** (chosen), up to an eighth of the deadline. It is
  nothing on a quiet machine. The next run had no late response, and only 9 in the 723M requests after that.

The same machine's matcher kept its full share of the traffic, and requests ran out of time in its queue. Gateways now lean
away from a matcher that lags (`silence.md`). Callers do the same with gateways. In the two runs that followed, machines lost up to
43% of their time, and callers on *other* machines had one refusal in 450M requests.

That left the callers on the starved machine itself, for whom the caller, its own gateway and the network all stall in turn. So we gave callers machines
of their own, as they would have in service. In the next run no refusal came after the first second, though six machines lost 30% or more.

Two kinds of lateness came out of those runs.

- **Two stalls in a row.** After a stall the loop read input for a millisecond before it ended due requests, and the next stall could fall
  within that. Responses were 36 ms late where the longest stall was 27. Requests that are over 5 ms overdue now end first.
- **A first freeze, with no warning.** Two callers were held up for about 7 ms that their processor clocks counted as work, one of them just after the
  region's loss. We did not find out whether that was our code or the virtual machine.

| keeping back 10 ms of 180, not 4.5 (simulated, eight scenarios) | share of optimum | fault tests |
| --- | --- | --- |
| from every request | within 0.002 | two refuse requests that had just enough time |
| only from those that have a baseline | up to 0.004 less, as final answers are thrown away | one fails on its share |
| the same, and hosts are told to finish that much sooner (chosen) | within 0.0012 | pass |

## A region's return

In the simulator a region's processes all start in the same instant. On real machines they take a second, and whatever
was ready first got everything. It took two runs to find all three ways.

| who was first | what it got | now |
| --- | --- | --- |
| a cell | the whole traffic of its six gateways | a gateway waits for two thirds of its cells, or a second |
| a cell's first hosts | the cell's traffic, after a fixed 0.3 s | the cell waits as long as more hosts keep coming |
| a gateway with no link abroad yet | its callers, and then only such cells to send them to | it does not offer to serve on those alone |

The first two took the return's refusals from 340 to 164, on a fuller machine. With the third they were 0 in the better
full run, and about 400 in the other. The price is that the region idles for up to a second.

## Versions on the wire

A quarter of the better full run's refusals came in the second in which four versions followed the region's loss. A whole state is
44 KB at 300 cells, and it crosses each of a gateway's 24 links to matchers, often both ways, ahead of the requests there. A profile of
a coordinator with 328 cells also showed most of its half a core in parsing: it had each version from the store already, so it kept no
router's copy, and parsed every one.

| option | why, or why not |
| --- | --- |
| compress whole states, and remember the last two (chosen) | 26 KB become 3.4 in the test's fleet. No rule about versions changes. |
| send differences (not built) | Smaller still, but each link would have to know what its peer holds, across restarts. |
| offer a version to a router only when its beat shows the need (not built) | Fewer copies, but a node that has just lost its coordinators learns a beat later at each hop. |

## Cells of 92, not 183

In that run the slowest owners used 0.7 of a core while the region was away. The machine with the most refusals lost its cell to the
standby five times, each within a second or two of refusals. A standby is on the next machine, so every message to a host then crosses
the network too. We played pauses and a kill of one owner on twelve machines at 70 requests a second a host, once with each size:

| hosts in a cell | share of optimum; worst 3 s | matchers' µs a request | packets a second from the standby's machine |
| --- | --- | --- | --- |
| 183 | 0.989; 0.981 | 33 | 13,300 |
| 92 | 0.996; 0.989 | 38 | 8,800 |

Neither refused anything. The smaller cell halves each thread's load and what a takeover moves, for 5 µs.

## Wrong guesses

- We took 1,160 answers "not covered by grants" in the first run for lost grants or a fault of the checker. The machines'
  clocks differed by up to 15 ms and the check allows 2. We set the clocks, kept the check, and none came back.
- Setting the clocks once was not enough for 150 s: they drift by up to 30 parts in a million, and 27 answers failed the same
  check. They are now steered throughout a run.
- With steered clocks, 10 answers failed it once more, all tied to one machine and all 6 ms out. That fits a stall between the lab's reading of
  its two clocks at the start, so it now takes the best of five readings.
- We expected the coordinators to give way first, since 260 small cells on 20 machines took one to 0.86 of a core. At full
  size the planner wrote 22 to 35 versions in a run, not 99 in a minute, and the busiest coordinator averaged 0.15.
- We expected a host to get cheaper on a full machine, where cores never go idle. It did not: see `host-wake-ups.md`.

## A run on slower machines

6,240 hosts on 36 machines, at 389e121, gave a share of 0.939 and refused 3,183 requests. Earlier runs at that density gave 0.994, so we looked for a fault in the newer code. Both may have a part.

| evidence | for the machines, or the code |
| --- | --- |
| Scoring, which is plain arithmetic, took 10.5 µs a request. It took 5 to 6 on twelve other machines 90 minutes earlier. | the machines |
| The loss came in seconds with a new version, of which there were 200. Seconds without one scored 0.98 to 0.99. Pausing whole machines in the simulator gives the same kinds of loss, and twice the versions. | the machines |
| In that simulation, 88edf54 and 389e121 differ by under 0.005 at each of four rates of stalls. | the machines |
| With 360 real hosts on one machine, three pairs of runs gave 0.998 to 0.999 for both commits, and the newer cost about 2% more. | the machines |
| The lab's own timers on those machines were under 2.5 ms late 99 times in 100, so whole machines seldom stood still. | unexplained |
| On too few cores the newer code [refuses more](slow-links.md#what-it-costs-a-starved-fleet), and gives way sooner. | the code |

We did not run the older commit on the same machines, which would have settled it.

The simulation shows a weakness of both commits. With 720 hosts on 18 machines that each stall for 5 to 65 ms about every 2 s, the share falls from 0.995 to 0.954. Turning off one reaction at a time did not find a
culprit: never avoiding a flaky link gave 0.962, no price jumps 0.958, and no new plans, no benching or no lag 0.953 to 0.955.

## Still weak

No full run has been clean. The 6 refusals in the first half second of one are unexplained: the simulator shows none at that size. The run after it refused 76
from many callers within half a second, 3 s after the loss. A new version had just gone out, and a slow machine of that region held a coordinator, so we suspect
that machine's network. We did not prove it. Twelve machines are enough to show the like: with a region lost, holding one of its neighbour's
machines to 55 Mbit/s for 2 s cost 110 refusals, and adding 20 to 50 ms to its packets cost 10. That is [since mended](slow-links.md#on-separate-machines).

A request costs 210 µs against a target of 180. Hosts that were 15 to 20% cheaper on one machine showed no gain at full size, where the machines differ from run to run by more than that.

## The rebuilt request path on 148 machines

With callers apart, 150 machines mean 227 hosts on each, where the last runs had 174. We rehearsed at that density: `--hosts 0.09 --traffic 0.09`
on 12 machines of 8 cores, with 4 of 4 cores for callers. The machines' round trips were emulated at the scenario's. A probe on each steered its clock, and
logged stalls of its cores and of the way to its neighbour. Their network is a tunnel that uses the machine's own cores, and from about 20,000 packets a second it
delays them by 20 to 300 ms.

### What each change gave

These runs are `fennel.toml` cut to 36 s, with the region away for 13. The median machine lost 0.2 to 1.3% of its time. The first two rows are 50 s, at 250 hosts a machine.

| | share of optimum | worst 3 s | refused, of about 5 million |
| --- | --- | --- | --- |
| ca59129 | 0.965 | 0.877 | 3,743 of 7.5 million |
| the rebuilt path | 0.921 | 0.730 | 27,952 of 7.5 million, and 1 late |
| at 225 hosts a machine, `make tuned` | 0.962 | 0.904 | 2,718 |
| and no scheduler group for each process | 0.975 | 0.933 | 222 |
| and hosts under `SCHED_BATCH` | 0.984 | 0.934 | 16 |
| or under `SCHED_IDLE`: **chosen** | 0.988 | 0.939 | 0, but 2,584 in a run of 150 s |
| that, with cells of 75 hosts, not 113 | 0.941 | 0.803 | 14,023 |
| cells of 113, held answers and the side thread for handshakes | 0.933; not judged | 0.769 | 27,522; 21,768 |
| held answers, and **timers that wait for the next turn** | 0.986, 0.978, 0.989 | 0.940, 0.920, 0.938 | 13, 451, 0 |
| and **a first window of 1,000** | 0.987, 0.990 | 0.938, 0.943 | 0, 0 |
| without that, but **one gateway a machine**, not four on three | 0.989 | 0.946 | 0 |
| and cells of 225 hosts | 0.991 | 0.952 | 7 |

**Hosts yield outright.** At a niceness of 5, a host kept the rest of its slice while a router or the tunnel waited. Real hosts have their own machines, so this
changes only the lab.

**Timers broke the batching.** We expected the collapse to be one of processor time, but the machines were under 85% busy. `ss` showed a gateway writing to each
caller 300 times a second in a calm, and 1,300 times once it had a lost region's users. Every slow request sets a timer, each timer cut the loop's nap short, and each such turn
read and wrote every link. So delay made packets, and packets made delay. Above 24,000 messages a second, a router's timers now wait for its next turn, and it writes 260 to 280
times a second throughout. A plain caller's deadline stays exact, and so do all the library's timers. We did not build two other ways: rounding each timer up to a grid, which would delay a quiet
fleet's failovers too, and holding back only an early turn's output, which would still pay for its reads.

**Refusals as the load begins** were [TCP's first window](long-links.md), which the deployment guide asks to raise and our machines had not. At 0.36 s, links to Europe had a window of 11 packets and
10 KB unsent. That may also explain the earlier runs' refusals in their first half second; we cannot tell now.

**Cells of 225** cost 237 µs a request against 266, but their owners took up to 0.88 of a core, and the median was 51 ms against 43. We kept 113.

**A standby took over too readily.** An owner's lag includes its own batching and its hosts' waits, and an idle standby's has neither. So 2 ms of excess moved cells that gained nothing
by it, and every message to their hosts then crossed the network. The limit is now a pulse. At 250 hosts a machine, alternately:

| excess | share of optimum | refused; late | worst machine's stolen time |
| --- | --- | --- | --- |
| 2 ms | 0.985, 0.970 | 1 and 7,120; 0 and 9 | 3%, 17% |
| 10 ms: **chosen** | 0.989, 0.986 | none | 3%, 3% |

The second pair is not like for like, so this is thin evidence. Simulated `stalled_region_loss` gave 0.984 to 0.987 either way on three seeds. We did not keep the rows of those 9 late answers, and do not know their cause.

**Places were dealt to callers from abroad too.** We found this by reading, since it needs more than 8 gateways in a region. A gateway deals [places](subsets.md) that spread evenly, but callers of all
regions took turns in one deal, so a region's own were spread by chance. By calculation, 20 callers of 33 gateways give each from 2 to 8 that way, and from 4 to 6 if only a caller's first region deals. It now does.

### A tenth of the size, against ca59129

The whole 150 s, alternately on the same machines, 20.25 million requests each. All have cells of 113, four gateways a region and untuned hosts, but the last row, which has three and `make tuned`.

| code; seed | share of optimum; worst 3 s | median ms | refused | late; by the caller's own stall | µs a request | stolen: median, worst machine |
| --- | --- | --- | --- | --- | --- | --- |
| be68b10; 9501 | 0.989; 0.910 | 41 | 139 | 0; 2 | 261 | 0.5%, 17% |
| ca59129, hosts under `SCHED_IDLE`; 9501 | 0.611; below 0 | 91 | 1,660,784 | 40; 124 | 247 | 1.1%, 18% |
| be68b10; 9502 | 0.981; 0.911 | 41 | 0 | 0; 0 | 253 | 0.7%, 35% |
| ca59129, hosts under `SCHED_IDLE`; 9502 | 0.675; below 0 | 89 | 1,214,888 | 46; 126 | 248 | 1.1%, 44% |
| be68b10; 9503 | 0.973; 0.911 | 40 | 0 | 0; 0 | 259 | 0.8%, 44% |
| ca59129, scheduled as its own lab does; 9503 | 0.982; 0.887 | 80 | 1,072 | 0; 0 | 223 | 0.6%, 5% |
| with the standby's new limit and the new deal; 9504 | 0.988; 0.922 | 42 | 0 | 0; 0 | 242 | 0.9%, 23% |

We first gave ca59129 the new lab's scheduling, to be fair to it. It collapsed both times once the region was lost, so the third run left its own. That run also had the quietest machines, and we cannot say which
of the two saved it. The new code's share follows the worst machine, which is a twelfth of this fleet. Its 139 refusals came within 0.3 s in which a standby took over a cell.

### The full runs

`fennel.toml --cell-hosts 114 --gateway-rate 11400`, on 33 machines a region with two cells and a gateway each, and 4 a region with five senders each. All have 8 cores, and hosts are from `make tuned`.
Before the third run we replaced three starved machines. One of the new ones then lost 19%.

| | 8ed654d; seed 9601 | with 4a5947c's fix; 9602 | the same; 9603 | target |
| --- | --- | --- | --- | --- |
| requests | 224,998,320 | 224,989,431 | 224,973,735 | |
| share of optimum | 0.9902 | 0.9881 | 0.9900 | 0.99 |
| worst 3 s | 0.898 | 0.910 | 0.912 | 0.95 |
| median; p99, ms | 45.1; 134 | 45.3; 134 | 46.0; 135 | 45 |
| late; by the caller's own stall | 41; 43 | 2; 399 | 0; 1 | 0; any |
| refused | 33,501 | 7,614 | 422 | 225 |
| of those: in the first second; until the return; in its 3 s; later | 32,600; 207; 41; 653 | 0; 257; 24; 7,333 | 0; 19; 403; 0 | |
| lost requests; lost changes; versions that fell; answers without grants | none | none | none | |
| spend peak of a host; of a region | 1.046; 1.017 | 1.046; 1.014 | 1.046; 1.013 | |
| from the cut's acknowledgement to the last host, ms | 132 | 113 | 144 | |
| µs a request: client, gateway, matchers, host; in all | 14, 22, 60, 160; 257 | 14, 22, 60, 159; 255 | 14, 22, 60, 161; 258 | |
| stolen: median machine; worst; worst second | 0.8%; 11%; 54% | 1.3%; 34%; 67% | 1.4%; 25%; 61% | |
| machines that lost over 5% | 15 | 18 | 14 | |
| machines whose clock was ever measured over 1 ms off | 5 | 5 | 2 | |

No run is clean, and none meets every target. All three also miss the checker's target for a host's least spend, and two that for a region's. The earlier runs on 172 machines had a better share and fewer refusals, at a median of 81 ms.

**The first second.** A loop measured its load every 100 ms. Going from idle to 19,000 requests a second, a sender wrote to eight links every half millisecond until then, and five of them delayed their machine's
packets by up to 119 ms. All 41 late answers were in that second too. The rehearsals had a fifth of the links on a machine, and did not show it. A surge now ends the count early: the delay was at most 38 ms, and
nothing was refused.

**A caller's machine.** In the second run, one lost 15 to 44% of each second for over 20 s, and all the later refusals were its own. The 2 late answers, by 7 and 9 ms with a longest stall of 5, came as that began. The library keeps
back more once it has seen stalls, and these were the first. The same machine's network was held up for 55 ms when the first run's later refusals came.

**While the region is away,** its neighbour's machines are up to 89% busy. Refusals there come a few at a time, mostly while some machine's probe shows 25 to 170 ms of delay. In the second run, most were of central's
users, and coincide with the stalls of a European machine that lost a third of its time. A request that has gone 95 ms away leaves little time for another way. We matched these by time, and did not follow single requests.

**The return** is the worst 3 s. The optimum counts the region's hosts at once, and each second without them costs 9 points, so 0.95 needs them back in about 1.2 s. Machines that start 227 hosts are over 90% busy for 1.3 s in
the rehearsals, and nearly 2 s here. We did not find what the rest is. In a rehearsal's profile, 45% of that time was in OpenSSL's cryptography. These machines' own settings prefer P-384, at 1.2 ms an operation
and eight for a host, which by calculation is a quarter of the whole; we left those settings alone.

| for the return, at a tenth of the size | worst 3 s |
| --- | --- |
| cells of 113 | 0.938 to 0.946 on quiet machines |
| and one handshake a link, on a side thread | 0.928 to 0.944, at 250 hosts a machine |
| cells of 225 | 0.952, in one run, but a median of 51 ms |

Not built: hosts that dial their standby later, which would leave a returning cell without one, only to suit machines that stand in for 227.
