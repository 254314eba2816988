# Answering what-if by simulation

An operator asks what a bigger model, fewer hosts or a lost region would do, and what to buy.

## Formula or simulation

The planner's demand curves or the checker's optimum would answer in milliseconds. They know nothing of queues and
deadlines, and those are what a slower model or a lost region strains: losing a region of `steady.toml` moves the p99 from
122 to 162 ms. So each case is a simulated run of the real roles, on the same requests. Seven runs of 24 s took 23 s of
processor time, and 7 s on the clock. A large fleet is cut to 100 hosts a region, which is one cell; the full fleet's
price (0.072) matched the small one's (0.071).

## Can the prices be trusted for buying?

A shadow price should be the worth of one more unit. We did not want to advise a purchase on "should", so the report also
runs each purchase. On `steady.toml`, in worth a second for one more host:

| class | by the plan's price | by a run with two more |
| --- | --- | --- |
| gen3 | 102.6 | 101.6 |
| gen2 | 70.6 | 68.6 |
| gen1 | 47.8 | 46.2 |

The trials are 1 to 3% lower, as diminishing returns predict. This is also an independent test of the planner's prices.

The first version ranked by price alone. A log too small to earn a gen3 host then gave that class a price of 0, and the
advice was to buy gen2, though gen3's trial was twice as good. A class without a price is now ranked by its trial.

## A model that does not exist yet

Making a scorer slower is easy. Making it better is not: a bias in the value model alone would be learned away, because
matchers compare estimates with the quality that hosts report. So the imagined gain goes into both, and worth is summed
from the reported qualities.

## Logs

We wrote a small log again in 66 ways that people save files. Separators, titles, quoting and line ends were all read
right. The silent errors were in the origins: an accent or stray markup made a new region, with its own host and a
different answer. An origin must now be a plain name, and the report lists the regions that it made.

## From an operator's own fleet

The simulator's world is Fennel's four scorers, so a study of any other fleet advised buying Fennel's hardware. Teaching the simulator to play any policy would need a ranker for
each, and a log holds only a sample, with one quality a request. A decision log instead becomes the linear program that the checker already solves for the optimum.
That has products, placement and handoffs for free, and its prices say what a host is worth. It has no queues or calls, so it overstates a little, most at short deadlines.
We chose it on paper. `test_whatif.py` compares its forecast with one real fleet (558 a second, against 567 traded, in one run), and with cases worked out by hand.
