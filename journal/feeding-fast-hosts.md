# Feeding a few fast hosts

Figures are shares of the optimum, simulated on processors that cost nothing, for 7 to 25 s on one seed, unless they say otherwise. A change of trajectory
alone moves them by about 0.002, and by up to 0.01 under random stalls.

## The problem

`fast_cards_20ms` has two accelerator hosts, 40,000 requests a second and 20 ms. One cell of both got 0.60, with a third of the budget idle at 2.4 times the right
price. A cell for each got 0.89. The matcher's rules had been made for many hosts with 30 requests a second each.

We suspected a stale view of the backlogs, the backlog's target, the price loop and ejections, and switched them off in turn:

| | share |
| --- | --- |
| as it was | 0.649 |
| a hedge ejects no host | 0.887 |
| hosts with tight plans are not avoided | 0.889 |
| both | 0.888 |
| both, and prices never jump | 0.889 |
| both, and a horizon of one owed bucket, not two | 0.894 |

So two rules fed each other. A tight host counted as busy for a whole deadline more, so the other got all the traffic and was late with a few baselines.
That [ejected it](bugs/one-late-request-ejected-a-fast-host.md), for longer each time. The high price was right for the one host that was left.

## What changed

**Ejection** now needs a host that has all but stopped answering. That alone gives the 0.887.

**A tight host** counts as busy for a deadline divided by its lanes, since a baseline takes one of them.

| | a deadline | not avoided | the time of the dearest depth | a deadline over the lanes (chosen) |
| --- | --- | --- | --- | --- |
| `bidder` | 0.983 | 0.985 | 0.985 | 0.985 |
| `heavy_baselines` | 0.911 | 0.902 | 0.910 | 0.911 |

The dearest depth's time also changed small hosts with few depths. It failed two fault tests, by an idle class and by four refusals.

**The backlog's target** included two of the pacer's buckets, whatever the deadline. At 20 ms it came to a whole deadline. That is harmless while the backlog is
owed to the pacer. But lanes that cannot spend their allowance owe nothing, and then all of it is work that waits. Debts and their part of the horizon now count
by the deadline over 60 ms, and in full from there.

| debts count in full from | always | 60 ms (chosen) | 110 ms |
| --- | --- | --- | --- |
| `fast_cards_20ms` | 0.884 | 0.898 | 0.873 |
| the same hosts at 20,000 a second and 30 ms, on simulated machines | 0.894 | 0.910 | 0.907 |
| that on real processes, one run each | 0.946 | 0.950 | 0.949, and one late answer |
| `bidder` | 0.985 | 0.985 | 0.983 |
| `further/short_deadline` | 0.974 | 0.974 | 0.972 |

## The matcher's processor time

Each reply replayed all the requests that its host had not yet read, so a matcher that fell behind slowed further. Running sums replace that. In a trial of the
same idea, one core went from 80 to 130 thousand requests a second. An answer also no longer reads its order's work, which has left the cache by then. That was
2% of a profile with 100 hosts, and its gain was not measured apart. In that profile the market, the roster's loads and the demand curves are about 3% together, so
the rest lies in the kernel, in encoding and in the table of open requests.

## Tried, and not in the tree

**A stall's gap and burst of arrivals, counted together.** A burst alone reads as many times the traffic, and we saw a price leap thirteenfold in a few milliseconds. With three stalls a
second in each process, `fast_cards` gets 0.987, and 0.990 without any jumps. But keeping the gap in the count lost on all three seeds: 0.979, 0.985 and 0.985 for 0.987, 0.989
and 0.988, and the p99 rose by 5 ms. We think that part of a burst expires or goes to the standby, so the rate reads too low. A rate taken over at least 80 ms lost 0.004 on a surge.

**One sample of lateness for all that a pause held up.** On real processes we saw answers end 5 ms early for half a second, and suspected margins that a burst had raised. With five pauses of
15 ms at a deadline of 30, the change gained under 0.001 simulated. Real runs gave 0.920 and 0.925 for 0.921 and 0.916. A simulated pause costs 0.5 to 2.5% of that second's worth either way.

**Hosts that specialise.** A scorer's calls are cheapest on the host that has most of its work. Matching by each host's own figure should gather that work and fill the calls. One region of `accelerators`:

| requests a second | 5,500 | 9,500 |
| --- | --- | --- |
| as it is | 0.951 | 0.920 |
| no bonus for a shared write | 0.953 | 0.898 |
| no bonus, and every host is asked at its own figures | 0.959 | 0.921 |
| the same, with the differences tripled | 0.934 | 0.887 |
| every host is asked, and the horizon has four buckets | 0.967 | 0.938 |
| only where calls are much shared, and other classes keep the bonus | 0.952 | 0.897 |

The last row is the form that would spare large pools the cost, and it also lost 0.006 on `fast_cards_20ms`. We did not find why it falls short of the third. The bonus for a shared write
is priced at the class's own price, so it draws cheap requests to accelerators. That costs half a point in the choice of class, and wins it back in fuller calls.

**A longer horizon.** Four buckets gave `accelerators` 0.960 for 0.954, but `heavy_baselines` 0.903 for 0.910 and `bidder` 0.982 for 0.985. The best target depends on how much
a fuller call saves, which only a host knows.

## What is still lost

- `accelerators` gets 0.941 as a whole: 3.2 points go to calls that are not full, 1.1 to stopping short and 1.1 to the wrong class. `heavy_baselines` gets 0.901, with 5.5 points
  wasted and 3.8 short.
- On real processes `wide_hosts` had two states. It got 0.999 until a host's thread fell behind. The longer queue then made each event dearer, and the host refused for seconds. The same happened
  at the start, when an empty backlog invites deep work. The cure was a host whose cost does not grow with its queue.
- At 20 ms a request has about 15 ms at its host, and its baseline may wait 6 of them. Real runs refuse in bursts, which fits stalls of 5 ms or more.
