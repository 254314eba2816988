# Sharing writes to hosts

## The problem

With turns of 2 ms ([the loop](event-loop.md)) a gateway's ten requests share one write, but a matcher still made 0.95 writes to
hosts for each request. It picked the least busy host, and that pick made the host busier, so the next request went elsewhere.
`perf` put 26 of its 84 µs in `send`, and each write could wake a host, which costs more again.

## Options

A write has a price like anything else. A host that already has work in this turn's writes is asked for an offer too, and its
surplus gains the price of some lane time. One cell of 100 hosts at 5,000 requests a second. The shares are simulated, with
turns of 2 ms. CPU is real, from three alternating runs on a busy 32-core EPYC virtual machine.

| a write counts as | requests that share one | share of optimum | matchers, µs | hosts, µs |
| --- | --- | --- | --- | --- |
| nothing | 0.4% | 0.9994 | 73, 77, 80 | 281, 272, 291 |
| 0.15 ms, about what it takes | 13% | 0.9994 | | |
| 0.4 ms | 27% | 0.9993 | | |
| 1 ms: **chosen** | 45% | 0.9990 | 68, 69, 66 | 250, 242, 245 |
| 2.5 ms | 60% | 0.9965 | 65, 68, 59 | 228, 249, 218 |
| 5 ms | | | 63, 65, 56 | 212, 233, 214 |

The loss is far below the price, because the congestion curve is flat near its target and cheap requests are the first to move.
Past 1 ms it grows faster than the saving. At 1 ms, the `lanes` scenario lost 0.0010, `uneven` 0.0001, and a deadline of 60 ms nothing.

Two limits followed:

- Cells of 25 hosts lost 0.0003 in most scenarios, with few requests in a turn to share anything. The bonus now starts at three
  matches in a turn and is whole at six, and `steady` is back where it was.
- Where requests cost less than a millisecond, the bonus would outweigh the choice of class. It is at most 6% of the mean cost.
  That limit comes from reasoning, not from a run.

## Wrong guess

We expected the true cost of a write to be the right price, and the gain to be small. It is the cheap trade, but the curve
allows six times as much before the share moves in its third digit.
