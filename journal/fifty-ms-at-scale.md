# 50 ms on one machine, and on many

## The questions that one machine leaves

One machine of 32 cores is three quarters busy at 504,000 requests a second, so it cannot answer these.

1. Does throughput grow in proportion to machines at 50 ms, and does it hold when a site is lost at the peak, under a cap? Six sites of 2 machines
   are the smallest fleet in which requests cross machines within a site. The aim of 3 million a second needs six sites of 12, which we take only if the smaller size works.
2. Does a real loss of power, which drops writes that were not synced, lose an acknowledged change? Killing a process keeps the page cache. That needs three small machines, and one to watch.

## One machine

These are single runs of 9 to 15 s, built with Clang, beside some other work. Hosts have 8 emulated lanes. The first two rows had 12 cores, and the others 32.

| fleet | requests a second | share | refused | late | µs: caller, gateway, matcher, host | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| one region, 4 hosts | 100,000 | 0.999 | 0 | 0 | 6, 7, 6, 14 | not noted |
| the same with 64 slower lanes | 100,000 | 0.992 | 0.04% | 0 | 7, 8, 7, 20 | not noted |
| one region, 12 hosts | 300,000 | -0.26 | 25% | 0 | 16, 14, 6, 13 | 2% |
| one region, 20 hosts, three runs | 500,000 | -1.10, -0.73, -0.92 | 68, 54, 66% | 0, 1, 0 | 16, 13, 4, 6 | 4.3, 0.2, 0.6% |
| one region, 32 hosts | 100,000 | 1.001 | 0 | 0 | 7, 8, 10, 40 | 0.3% |
| one region, 96 hosts | 300,000 | -0.36 | 23% | 0 | 12, 11, 10, 36 | 8% |
| six regions of 4 hosts | 504,000 | 0.957 | 0.3% | 0 | 6, 9, 8, 18 | 0.2% |

We first blamed the collapse at 20 hosts on the number of links, and fewer gateways and matchers did not help. Two fifths of the cores were idle: so few hosts were one shard, and one matcher's
thread carried the region. [The count of shards now follows the hosts' speed](routers-limits.md). The six regions avoid the question, and each of their hosts takes 21,000 requests a second.
At 3,100 a second, which is more usual, a host's request costs over twice as much, and 300,000 did not fit.

## Twelve machines

[The results](figures-before-0.5.0.md#six-sites-at-50-ms) have the only run. It used a Clang build from before that change to shards. The routes kept TCP's default first window, and callers shared the nodes' machines.

| seconds | what happens | refused |
| --- | --- | --- |
| 0 to 9 | traffic rises to 396,000 a second | 23,779 |
| 10 to 21 | the cap, and then the peak | 68,727 |
| 22 to 32 | a site is lost, and returns at 30 | 303,579 |
| 33 to 35 | the peak, with all sites | 670 |

The machines were 42 to 76% busy at the peak, stolen time included, and sent at most 11,000 packets a second. So neither cores nor packets look like the limit. Seconds 19 to 21 refused 343 in all at the full rate, while
second 8 refused 8,692 at a lower one. We therefore suspect stalls from stolen time, but traced no request, the late ones included.
We ran no larger size, so **whether throughput grows in proportion to machines is not known.**

## Loss of power

The results have the figures. No change was lost. Losing one machine of three stopped all answers for 2.1 s, which we did not expect and did not trace. Under a cap, a matcher that dies with the planner is known to do so.
