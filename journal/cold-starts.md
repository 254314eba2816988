# Refusals in a fast fleet's first moments

A fleet that went from nothing to 500,000 requests a second refused up to 16,000 in its first 200 ms, and then none. That alone kept `one_machine` from being clean at such rates.
**After five changes that rate refused none in three runs of six. From 630,000 a second on 32 virtual cores, every run still does.**

## What happened

We counted, for every 10 ms, how long requests lay unread at each hop, a host's jobs, the price, and the replies for each request. One region had two routers and four hosts, at 126,000 a second.

| ms after the start | unread at the router | jobs at a host | replies a request | price, as a share of its settled level |
| --- | --- | --- | --- | --- |
| 10 | 1.7 ms | 78 | 1.6 | 0.4 |
| 50 | 7.7 | 531 | 1.7 | 0.4 |
| 100 | 19 | 228 | 2.3 | 0.6 |
| 140 | 32 | 31 | | 0.7 |
| settled | 0.4 | 40 | 1.2 | 1 |

No thread stalled. The router was about a sixth short of time for 130 ms, and depth was cut only once requests had waited 16 ms. It had five kinds of extra work at once:

| cause | change |
| --- | --- |
| A gateway asked for every answer to be measured, until its next tick had counted the rate. | It takes the rate of each 128 requests, and lowers its share at once if that is three times too high. |
| A router kept nothing for its own matcher until it had measured the loads, which are a heartbeat old. So half of the requests took a third hop. | From 256 requests in a step, it assumes that all routers are as busy. After a leap it ignores the loads for 600 ms. |
| A matcher that had been idle could not raise its price for a deadline, since a takeover brings stranded requests all at once. | Those are copies. A flood of first attempts may raise it, which takes about 10 ms. |
| A host's backlog is normally a debt to its pacer. At the start the bucket is full, so the same backlog was hundreds of real jobs. | Past 80 jobs, or six a lane, what a dense host buys counts for more. Hosts that share calls need their queue, and are left alone. |
| Every write took along the baselines of all unfinished jobs. | A dense host sends one ahead only after an eighth of its time, or two pulses. |

## What each gained

Refusals in runs of 2 s of `5x4x12`, which is 630,000 a second, on an otherwise idle AMD EPYC. The variants took turns, behind switches. Each block is one machine.

| change | refused, in thousands | stolen |
| --- | --- | --- |
| none | 40, 38, 26, 39 | under 1% |
| only a lower cap on samples, in an earlier form | 10, 17, 18, 11 | the same |
| only the short queue, past 40 jobs | 29, 31, 27, 43 | the same |
| only later baselines, by 5 ms | 49, 36, 36, 30 | the same |
| samples and later baselines | 12, 11, 6, 12 | the same |
| all three | 4, 12, 6, 9 | the same |
| **on a slower machine:** samples | 42, 21, 17 | 9.4, 0.5, 0.2% |
| and keeping work | 17, 10, 17 | 3.2, 0.8, 0.3% |
| and the short queue and later baselines | 11, 11, 13 | 5.1, 1.5, 0.2% |

The price came last, and was not timed alone. In one region it took a host's longest queue from about 300 jobs to 140. [The rates with all five](where-the-time-goes.md#with-lighter-starts) are in the main table.

The short queue also helps a fleet without a budget, whose backlog is always real. These are single simulated runs with free processors, of two hosts at 63,000 a second:

| | share before; after | median, ms | p99, ms |
| --- | --- | --- | --- |
| a budget of 0.9 | 0.9998; 0.9998 | 3.2; 3.2 | 25; 6.8 |
| a budget of 1 | 0.9996; 0.9980 | 27; 4.3 | 34; 24 |
| a budget of 0.4 | 0.9931; 0.9919 | 2.9; 2.9 | 4.8; 4.9 |
| a deadline of 20 ms | 0.9989; 0.9989 | 3.1; 3.1 | 11; 9.9 |

## Options that lost

| option | why |
| --- | --- |
| A queue of 40 jobs, on every dense host. | `fast_cards_20ms` fell from 0.934 to 0.923, simulated. Its shared calls need a queue. |
| Later baselines at every deadline. | At 20 ms the share fell from 0.999 to 0.996, or to 0.991 if they were 5 ms later. Probably the matcher hedges first. |
| Guess at keeping work under any load. | Two gateways that prefer one matcher then starved the other for a second, which `OwnMatcher.GetsMost*` caught. A light load gains nothing by it. |
| A dense host that reads requests late raises its price (c31e4fa1). | It is the router that falls behind. |
| Huge pages for all heaps. | At 756,000 a second, 27, 20, 5 and 17 thousand were refused, against 18, 31, 14 and 24. That is within the noise. |
| Shorten waits until a thread waits for a core 0.15 as long as it runs, and not 0.06. | The way in and back fell from 3.5 to 2.7 ms at the median, but only from 6.7 to 6.3 at p99, for 2 µs more. A third run, with 6% stolen, was worse. |

## What is left

With all five, one region on ten cores starts with under 2 ms unread on average. Five regions on 32 still refuse. Their threads take 17 virtual cores once settled, and by an estimate from one region 1.4 times that at first,
while caches are cold, pages are new, and queues are three times their settled length. Every role slows as more virtual cores are busy, so we think that the machine has 16 real ones, and is then full. We have not shown that, and it is not the whole cause: one run at 420,000 a second refused 537 with 0.2% stolen.

Cutting depth sooner would not do much: a router's time for a baseline is most of its time for any request.

## Wrong guesses

- **That the first cures did nothing.** We tried samples and the short queue once before (8982a209, c31e4fa1), and took them out. Most runs were on a loaded machine, where one build can refuse from 400 to 21,000 in eighteen runs.
  Six were of 756,000 a second for 5 s on an idle Xeon. They refused 7 and 49 thousand with the samples, 64 and 19 with the short queue too, and 22 and 14 with a price for lateness. Five got 0.996 or more, and one 0.966.
  The cap on samples was also fifteen times too high. A start's refusals are a threshold, so they hide each gain until the sum is enough. The unread time and the queue showed each at once.
- **That the first price was right.** An earlier trace had it within a fifth. In this layout it is 0.4 of the settled one.
- **That callers crowd onto one router at first.** Both had their half in every 10 ms.
