# Learning gains and costs in the fleet

## The problem

Only Fennel had an estimate for each request. A matcher could correct one factor for each scorer, but only from qualities that came with the
answer, only for its own cell, and only until it restarted. With no value model the fleet got 0.91 of the optimum at best, and with a noisy one 0.92.

## Joining an outcome to its request

| option | why not |
| --- | --- |
| a table of recent requests, by id, at the gateway | the report must find that gateway, alive |
| the same at the learner | every sampled request travels, though a fifth get outcomes; an hour's delay is 7 million rows; a takeover loses them all |
| a receipt in the answer (chosen) | costs about 50 bytes and 4 a feature, in answers that ask for it |

A report is a field of `RankRequest`, not a call of its own. So it has the library's failover, the proxy and the memory cap for nothing.

## Three learners

All ran in one loop on a paper market (`tests/learn/paper_market.h`): twelve rounds of 5,000 outcomes with noise of deviation 1.12, each round
allocated by the last fit. Mean gains get 0.90. The two that lost are in e6a6816, as `tariff-bench --benchmark_filter=Learners`. They were given standardised features and 2% of
uniform exploration, and one setting each, so they are not at their best.

| share of optimum; time of the last fit | 3 features, 25 depths, three seeds | 32 features, 64 depths | 1,024 features, 64 depths |
| --- | --- | --- | --- |
| a ridge for each depth, on the features and their squares | 0.982 to 0.990; 4 ms | 0.928; 23 ms | 0.844; 13 s |
| a network of 16 hidden units, by Adam | 0.975 to 0.984; 0.9 s | 0.953; 0.8 s | 0.901; 11 s |
| selected polynomial terms, shared among depths, by Bayesian ridge (chosen) | 0.982 to 0.993; 83 ms | 0.987; 0.14 s | 0.981; 1.3 s |

On three features the plain ridge is as good. Picking features is what wins, and it also bounds an estimate's time: the network's first layer alone
would be 16,000 multiplications on 1,024 features.

Then, on eight seeds, starting from 0.988:

| change | share | kept |
| --- | --- | --- |
| a lower bar for adding terms; every term up to cubic; five times the exploration | 0.988 each | no |
| fixed prior variances, not learned from the evidence | 0.978 to 0.984 | no |
| a variance for each term and scorer, not one for each term | 0.989 | yes |
| and any held-out win suffices for a fit on a fifth more samples | 0.991 | yes |
| and a prior that scorers hardly interact | 0.995 | no: that is a fact about Fennel |
| and local levels, below | 0.989 | yes |

Asking one standard error of every fit had left one seed with a model of 7,000 samples when it had 45,000. The model in force has won on some of the same held-out
samples, so the test favours it.

## The market's choice passes for a gain

Fennel's values differ widely, so requests that are alike get different depths, and the market is a natural experiment. In the MovieLens example every request has one value. The features
alone then decide the depth, and whatever the polynomial missed of a viewer's own level went into the gains. Held-out samples share that
flaw, so the test approved. One real run learned that a step worth about 0.01 everywhere varied by 0.07, and served 8% of requests the baseline with compute to spare.

Replayed on the example's table of NDCG, with made-up costs and price noise, 16 seeds:

| mean NDCG (worst seed) | the best pin just fits | 62% of that compute |
| --- | --- | --- |
| before | 0.365 (0.361) | 0.351 (0.342) |
| exploring 2% for ever | 0.365 (0.353) | 0.352 (0.346) |
| a level for each neighbourhood of 64 samples (chosen) | 0.367 (0.362) | 0.356 (0.353) |
| the best pin that fits | 0.365 | 0.332 |

The first form gave those levels a prior worth one sample. That let 2% of the misfit through, as much as the overlap held, and a test with a known answer was off by 1.

On the running example, the first learner got 0.360 and 0.350 at 400 and 800 requests a second, against 0.365 and 0.363 for the best pin, which in that run still fitted at 800.
[The manual](figures-before-0.5.0.md#movielens) has today's figures, which also have a later scheduler. With 12,000 outcomes one run in three is still under the best pin. In the replay, more exploration
did not mend that (worst seed 0.353 against 0.352), and four times the outcomes did (0.366).

## What it cost

A matcher corrected a scorer's gain within a second. The way to the planner, a fit, the store and back takes about four, in which `bad_estimates` gets 0.85, 0.92, 0.94 and 0.98.
Simulated, that scenario falls from 0.995 to 0.990, of which about 0.002 is the shorter queues that came meanwhile. With no learning it gets 0.856.

## The judge

In a simulated fleet of 18 hosts with no qualities, guessed gains get 0.77. With `rerank` as the judge for a tenth of the lane time, it gets 0.94 after 30 s, that cost included.

## Exploration

In a first model in Python, each 1% of requests explored cost about 0.25% of the lift, and with shared depths no exploration at all reached 0.994. So it goes only where outcomes are
lacking, and ends. Exploring each depth under an exact model took `LongQueue.CostsNoWorth` just under its 0.99, so supplied estimates are now trusted depth by depth until they
are beaten. The rule for a scorer that has just stopped being bought is the old one: see [learning gains](learning-gains.md).

Exploration, the holdout and the judge all rewrite the request's gains, and use no fixed depth. The planner then counts their cost, and hosts cut them by the one rule.

## Where models live

A model is 1 to 3 KB, and at most about 30. That would fit in a version, but early on there is a new one each second or two, and each version goes to every host and
crosses every router link. So models have keys of their own, and a node is sent one only when its own is older.

## Roofline

The largest model is 32 terms by 64 depths: 2,048 multiplications, or 0.2 µs in four-wide vectors at 2.6 GHz. With its inputs and costs it takes 0.67 µs.
