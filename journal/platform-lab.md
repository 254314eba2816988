# The lab under products, handoffs and caches

Tariff's roles had none of these features, and whoever added them would have had nothing to measure by. So the world and the checker came first.
Figures are from the simulator unless they say otherwise, one run each. Scenarios are those of `scenarios/platform/`.

## The world

- **A stand-in ranker finds a request's product by its surface** (`fennel::ProductOf`), since a request has no field for it. The salt stays on the hosts.
- **A lacking scorer is a cost of 0**, as a lacking scorer of a class is a speed of 0. One function, `Hardware::ItemUs`, says whether work can run and how long it takes.
- **The cache lives in the lanes**, which know when a stage's first call begins and its last ends. The gRPC ranker sees only calls, so it tells stages apart by request and scorer.
- **Users return within their sender.** Senders are separate processes, and sharing the history of requests would have each draw all of a region's traffic.
  The original is then the sender's last request before the moment and not the region's, which is under a millisecond earlier at the usual rates.
- Scenarios without the new keys draw the same random numbers. `steady` and `accelerators` gave the same `grants.csv` byte for byte. On those and three more recorded runs, the checker's every figure stayed the same.

## The optimum

An offer now has two pools. A request's offers on one host lie on a concave hull, which leaves a few for each pool. Offers with two costs have no such hull.

| option | offers a request, at 12 regions and 6 classes | |
| --- | --- | --- |
| list every handoff | up to 12 x 30 pairs x 30 splits = 10,800 | not built: up to 1.8 GB for one second's sample |
| add each region's best handoff at the current prices, and solve again (column generation) | at most 12 more each round | chosen |

Offers are added at each temperature of the solver, and once more at the final prices. The bound therefore holds over all handoffs, however the search went.
With 150 products, 12 regions, 6 classes, handoffs and a cache, checking 6 s of 12,000 requests a second took 7.9 processor-seconds and 186 MB.

A second implementation in Python, which shares no code and lists every handoff, judged one run of `reference` on each of five scenarios of these kinds.
The checker's share was higher by 0.0000, 0.0001, 0.0002, 0.0004 and 0.0005, and by 0.0000 and 0.0002 on two real runs of Tariff. A higher share is a tighter bound. The largest gaps were those with handoffs.

**Visits need every request of a user.** A summary holds a sample of one machine's requests. Counting visits by machine would split busy users, lower the bound and flatter the run, so
a run with a cache is refused in summaries.

## Was a stage really warm?

Grants say how long a host worked on a request, but not on which stage. The easy rule lets a stage be warm if another job of that user on that host had time for a *warm* one.
By that rule two overlapping requests vouch for each other, and nobody ever pays cold. The checker instead starts with no stage warm, and lets warmth spread from stages that were paid
in full, within one life of the host. Each scorer is settled in turn, with later ones taken as warm: two honest requests can each be first at a different stage.
On honest runs the two rules differed by 0.001 of the stages in the simulator, and by 0.013 on real processes.

The first check of the users' return times allowed for 50 arrivals between the moment and the original. At 700 requests a second that is 71 ms, and a mean of 0.5 s passed for a stated 0.1 s.
It now allows 5 arrivals and 2 ms. The check is statistical, and catches only gross errors.

## Honest runs

| option | verdict |
| --- | --- |
| teach Tariff's roles a throwaway form of each feature | no: it is the features' own work, done twice |
| a market inside Tariff's matcher, on one ladder for all products | `simple` and `simple-hashed`. Cheap, and keeps meters and failover. It cannot hand off, or keep products out of each other's calls |
| an event loop of its own, on Fennel's ranker and lanes | `reference`. It uses everything, but has no routers and knows too much |

| share of optimum | `products` | `handoffs` | `optional_handoffs` | `warm` | `everything` |
| --- | --- | --- | --- | --- | --- |
| `tariff` | cannot play | 0.734 | 0.950 | 0.958 | cannot play |
| `simple` | 0.952 | 0.731 | 0.948 | 0.958 | cannot play |
| `simple-hashed` | 0.916 | 0.727 | 0.931 | 0.971 | cannot play |
| `reference` | 0.992 | 0.983 | 0.943 | 0.985 | 0.960 |

No promise was broken in any of them. On real processes, in two runs each on four cores, Tariff got 0.950 and 0.950 on a scenario like `optional_handoffs`, and 0.945 and 0.944 on one
like `warm`. The simulator gave 0.950 and 0.945 for those two, and `simple-hashed` got 0.970 on the second. What they suggest for Tariff:

- **Chance keeps a third of the stages warm** in a fleet this small, so affinity adds under 3 points there. Hashing costs up to 4 points where there is no cache, so it must be measured before it is used.
  A spill of 0.25, 0.5 and 1 deadlines gave 0.971, 0.971 and 0.962 on `warm`.
- **An optional handoff is hard to profit from.** It waits in two queues, and a host of one lane needs a long queue to stay busy. On a scenario like `optional_handoffs`, `reference` got 0.858, 0.937 and 0.950
  with backlogs of 0.15, 0.25 and 0.35 deadlines. Without handoffs it got 0.931 and 0.946 at the last two, so they gained half a point of the four that the bound gains.
- **No one backlog suits all.** From 0.15 to 0.25, a scenario with mixed deadlines fell from 0.991 to 0.982, and one with accelerators rose from 0.958 to 0.981. The default is 0.25.
  On the first of those `simple` got 0.851 with its usual 0.3, which is longer than one product's deadline, and 0.954, 0.978 and 0.978 with 0.1, 0.15 and 0.2. Tune it before comparing.
