# Finding a scorer that the model understates

The matchers' learner that this entry is about has been [replaced](learning.md).

## The problem

An overstated scorer is bought, and the answers expose it within a second. An understated one stops being bought, and so
gives no evidence. The matcher explored a scorer only when fewer than 30 answers about it were left in a memory of 30 s.
A scorer that had been popular until the error began stayed wrong until that memory faded.

A fault test of this passed or failed with the order of messages. We took that for noise at the test's limit. Twelve
seeds showed that the test's own seed had been the lucky one.

## Options

Six gen3 hosts at 300 requests a second, simulated. The gain of `large` is understated threefold from second 2. The table
counts the seeds, of 12, whose correction is within a quarter of the truth.

| | at 9 s | at 15 s |
| --- | --- | --- |
| before | 0 | 0 |
| test for a contradiction over 4 s as well as 0.7 s | 0 | 0 |
| drop the memory when a scorer is used eight times less than expected, and explore only scorers that lack evidence (chosen) | 8 | 11 |

A longer test cannot help when there are no answers to test. The chosen rule also fires when a leap in price ends a
scorer's use. That costs nothing, because the last fit stays as the prior: `bad_estimates` is 0.995 either way.
Exploration still takes at most 1 request in 200.
