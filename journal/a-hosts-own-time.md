# A host's own processor time

## The problem

Each event made a host pass over all its jobs and lanes, several times, and each reply did so again to state the backlog. So a request cost more the longer the queue was.
A host of `wide_hosts` that once fell behind stayed behind, and refused for seconds.

## What was done

| was | is |
| --- | --- |
| passes over the jobs for sums, ready work and answers | Jobs report their changes to `JobQueue`, which keeps sums and lists. |
| a solution every fiftieth of the deadline | Every tenth. A new job is held to the standing price, unless it needs others' room or the price has moved by 5%. |
| a sort of all steps, and a pass over the rooms for each | A heap of each job's next step, which stops at the price, and a segment tree. |
| passes over the lanes' meters | One array of the running calls, and the earliest limit among them. Sums over the pacers stand for 4 µs a lane. |
| a copy of each answer, for a request that is sent again | Its encoding. |
| a quickselect of a gRPC ranker's items | Bisection on the score. |

These landed together, in 249c0dfe, and were not timed apart. On real processes, in single runs with the profiler attached, a host's time for a request fell from 37 to 29 µs
on `fast_cards_20ms`, and from 172 to 103 behind a gRPC ranker. The stand-in ranker's scoring, which Clang builds without wide vectors, is 4 to 7 µs of the first.

Later, two builds took turns. The newer also has [due times](due-times.md) and other roles' changes, and serves far more depth: 29 to 27 µs, and 174 to 132.
`wide_hosts` then got 1.000 twice, with nothing refused, at 32 and 33 µs. It had refused 2% just after this change, and refused 1% on a starved machine.

The forwarding benchmark shows no gain, in single runs on a busy machine and with no older build beside them. With prices and 64 lanes a request took 44 µs at 15,000
a second, against 43 measured at e2b7e92. With a pin, a core was full at 61,000 answers a second, and gave 86,000 when offered 134,000. That case was not profiled again.

## Wrong guesses

- **Planning only once a turn, always.** Between the ends of long calls the solution then went stale, and a lone accelerator's calls fell to 8.5 requests, from over 10.
  A host now defers only when a lane is idle and the queue is long.
- **Running sums for every queue.** Their rounding, and sending answers in the order of their changes, turned six fault tests, whose bars lie within chance of their results.
  Queues of up to 32 jobs are added up afresh and answers go by deadline, so small hosts behave as they did.

## What is left

The profile is flat. Apart from the stand-in, the allocator has about 8%, the hulls and their costs 5 to 10%, and the kernel's wake-ups 6%. Jobs, rankings and replies are still
allocated for each request. The aims of 14 µs with prices, and 150 thousand a second on a core, are not met.

## One write a pulse

On `bidder` a host woke 0.85 times for each request and wrote 0.5 times, since a baseline that is older than a pulse left as soon as its call ended. A host with two or more requests in a pulse now writes on a grid of pulses, 4 ms apart at most.
An answer does not wait if it is a retry's first, is near its deadline, or would leave its request without one for over half of its time.

| µs a request, without and with | host | matcher | gateway | share |
| --- | --- | --- | --- | --- |
| one region, simulated | 103, 85 | 54, 47 | 107, 101 | 0.987, 0.987 |
| real, 11 s, in turn | 146, 134 | 92, 86 | 118, 114 | 0.946, 0.958 |
| | 139, 128 | 87, 82 | 114, 110 | 0.967, 0.973 |
| | 142, 140 | 89, 89 | 116, 114 | 0.970, 0.879 |

The real runs had twelve cores of a machine whose load average was over 150. The last one also refused 553 requests and answered 4 late, where the other five refused 1 to 59. We take that for a stall, and did not show it.
`fast_cards_20ms` collapsed there both ways, to between 0.24 and 0.62. The simulated median rose by 0.6 ms.

- **A grid of a whole pulse at 180 ms** is 10 ms, and cost `accelerators` up to 0.002. Replies carry the load by which work is placed.
- **Letting emulated lanes sleep through shared calls' ends** cost 0.002 more, and would save real lanes nothing. It was not kept.

## The priced host's floor

With prices and 64 lanes, a request took 37 to 45 µs. The stand-in ranker and its emulated lanes have about 30% of that, which is nearly all of the 14 that we aimed at. Of the rest, no function has over 3%. Solving has 8%, and replies 9%.
The search for hung lanes had 2.5%, and now ends at once while a lane is idle and no call is old. That gain is too small for this benchmark to show.
