# Shared calls by due times

This follows [shared calls](shared-calls.md). Figures are shares of the optimum, simulated with free processors for one seed, unless they say otherwise.
Most come from short, calm cuts of a scenario. A change of trajectory alone moves them by 0.003, and by 0.01 at 9,000 requests a second or with stalls.

| cut | what it is |
| --- | --- |
| 20 ms, 16 ms | one host of `fast_cards_20ms`. Real processes leave a host 12 of the 20 ms, which the second stands for |
| 5,000, 9,000 | one region of `accelerators` at that rate |
| heavy, bidder | the first region of `heavy_baselines`, and of `bidder` |

## The problem

At 20 ms a host got 0.887. Calls' fixed parts took 1.0 of its 7.2 lanes, and two of the four scorers were priced out. A deep request needed up to
four calls in turn, since its baseline and the rest of its first stage went apart. The rule for which call goes next reckoned as if there were one lane.

Behind a gRPC ranker `fast_cards` got 0.54 on real processes, with lanes under half used. There a first stage went in up to five calls, one for each width.

## What was chosen

Each stage has a due time. A baseline's is 0.3 deadlines after it came. Another stage leaves each later one a third of the request's time, and the last ends a
tenth early. A call starts when it is no longer thin, or when a stage can wait no longer for the next lane.

| | 20 ms | 16 ms | 5,000 | 9,000 | heavy | bidder |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.890 | 0.859 | 0.955 | 0.924 | 0.912 | 0.986 |
| due times, with a quarter for each stage; thin up to 32 fixed parts | 0.905 | 0.879 | 0.949 | 0.916 | 0.899 | 0.970 |
| and a baseline takes the rest of its stage along | 0.917 | 0.896 | 0.956 | 0.919 | 0.903 | 0.973 |
| and thin up to 8, as before | 0.926 | 0.899 | 0.960 | 0.924 | 0.919 | 0.984 |
| and a third for each stage | 0.927 | 0.903 | 0.957 | 0.887 | 0.921 | 0.986 |
| and a call is priced nearer its marginal cost | 0.943 | 0.920 | 0.962 | 0.926 | 0.919 | 0.987 |
| and the head of a long queue cuts no call short | 0.941 | 0.915 | 0.963 | | 0.913 | |

- **Taking the stage along** gained nothing under the old rule (0.885), where other limits ended the calls first.
- **The price of a call.** When calls go by the clock, one more request adds 1/n² of a call that n share, and not 1/n. But a scorer that nobody uses has
  n = 1 and stays unused. Its share is now divided by the root of the baselines' n. Baselines keep their whole share: with less, admission refused 78 of 1,000 in a test.
- **A long queue.** A unit test with a fixed low price fell to 7.5 requests a call. The request at the head was always short of time and cut each call short, so the queue
  stayed long. Letting only requests that are worth the lost fixed part do that gave 8.3. Letting none do it, from two full calls on, gives over 10.
- **Ending a tenth early** was added for stalls. With one a second in each process it gave 0.935, 0.919 and 0.975 for 0.915, 0.917 and 0.971, on the 9,000 cut
  and on all regions of the last two. The old rule got 0.921, 0.906 and 0.980 there.

What failed: reporting less backlog, so that a queue stands for fuller calls (0.933 and 0.865 on `accelerators`, for 0.956 and 0.919); pricing every scorer as if it
shared calls a fifth or a third as well as baselines (no gain); and long calls for large requests, which cost the best request of a burst its depth.

## How long baselines wait

Whole scenarios, with their faults and one stall a second in each process, before the last two constants were set. The fourth has three hosts at 25 ms, of which one is paused,
killed and cut off.

| | `accelerators` | `heavy_baselines` | `bidder` | three hosts | refused |
| --- | --- | --- | --- | --- | --- |
| the old rule | 0.938 | 0.894 | 0.969 | 0.813 | 0 |
| baselines before everything | 0.887 | 0.893 | 0.955 | 0.868 | 0 |
| 0.3 deadlines: **chosen** | 0.935 | 0.890 | 0.965 | 0.877 | 0 |
| 0.6, with longer calls and a later hedge (ec8441e0) | 0.925 | 0.888 | 0.958 | 0.879 | 28 |

We expected 0.6 to gain several points. It gains none: the deep requests in a call set its length, and their first stage is due after a third of their time anyway.

The old rule was 0.3 to 0.4 points ahead on the first three, which is what the early end answers. We did not repeat this table with it. With the usual stalls, and with
the matcher's changes of the same day, the four went from 0.937, 0.900, 0.977 and 0.789 to 0.940, 0.909, 0.979 and 0.932.

## Behind a socket

A call holds its lane 1.5 to 2.4 ms longer than it is charged, so lanes reach 0.6 to 0.8 of the clock and never spend their allowance. The pacer then has no debt, and the
backlog that prices aim for, which allows for one, was all real queue. It swung between 8 and 290 requests. Each lane now also has a pacer on the time that calls hold it.

| `fast_cards`, real processes, single runs on a shared machine | share |
| --- | --- |
| before | 0.54 |
| the pieces of a stage share a call, and the best items are found by bisection | 0.63, 0.71 |
| due times, and the second pacer | 0.75, 0.86 |
| a call is written before the loop's turn ends | 0.93 |
| with jemalloc too (not taken) | 0.94 |
| as landed | 0.969, 0.970; the first row's build got 0.52 in turn with the second |

While the machine was starved, a build near the last got 0.73 and 0.74, and one near the first 0.45.

## What is left

- `accelerators` misses its aim of 0.96, and `heavy_baselines` that of 0.92. In calm seconds the first loses 2.6 points to calls that are not full. The second has calls of two
  requests, and loses 1.3 points to idle lanes.
- `fast_cards_20ms` gets 0.888 and 0.900 on real processes, with the matcher's changes, where the build before both got 0.55. It still refuses 140 to 180 in a million. On a starved machine it collapsed, to 0.01 and below, as the old
  rule did. Hosts then had about 9 ms, and made 4,600 calls a second of 2 to 20 requests. Nothing yet stops a call that is not worth its fixed part.
- At 12 ms with stalls the new rule gains 5 points, but refuses 35 to 45 of 60,000 requests, for 4.
- A second call in flight for each lane would hide the way to a gRPC ranker and back. It needs a meter that can reserve for a call that has not begun, and was not built.

## A second look

Most of what `accelerators` lost to its faults was [no matter of calls](bugs/a-standbys-price-flooded-its-hosts.md). With that mended, we moved each constant of the rule by itself, 18 changes in all. None gained over 0.004.
These are the best, and what came of them. *Loss* is a region that takes another's users.

| | 5,000 | loss | heavy, two seeds | 20 ms |
| --- | --- | --- | --- | --- |
| as it was | 0.964 | 0.912 | 0.916, 0.910 | 0.940 |
| a later stage is left one longest call and a *mean* wait: a quarter of the time on one lane, and a third on many (**chosen**) | 0.966 | 0.913 | 0.918, 0.914 | 0.940 |
| only a pressed request cuts a call short | 0.964 | 0.913 | 0.915, 0.915 | 0.930 |
| that, and prices aim at 1.3 times the backlog | 0.965 | 0.915 | 0.919, 0.918 | 0.936 |
| and a quarter for each stage, calls half as long again, and more taken along | 0.968 | 0.917 | 0.927, 0.921 | 0.932 |
| the same at 1.7 times the backlog | 0.954 | 0.904 | 0.924, 0.922 | 0.933 |
| 1.4 times the backlog, only on hosts that share calls | 0.730 | 0.847 | 0.920, 0.918 | 0.941 |

Longer calls for large requests still cost the best request of a burst its depth, which the second promise forbids. A longer backlog gains the whole scenarios 0.001 and 0.004, but the last two rows show a cliff close by.
There both classes' queues reach their deadlines, so their backlogs are equal and their prices never part. The prediction then values an accelerator's lane like a processor's, sees room, and holds the level down.
Forbidding it to lower a price while the backlog is twice its target gave 0.87 for 0.73, and at most 0.003 at the usual backlog. We kept neither.

With both changes and [spaced writes](a-hosts-own-time.md#one-write-a-pulse), all of `accelerators` went from 0.940 to 0.955, and got 0.952 on a new seed. `heavy_baselines` stayed at 0.911.

**The limit.** A baseline's wait and call may take a third of the deadline, so a one-lane host at 180 ms makes at least 33 calls a second. Those of `accelerators` made 42, which cost 2.3 points in a calm second, so no order of calls
gains more than half a point. A point is lost to the wrong class, since `medium` is too seldom used to fill calls. Hosts that specialise in a scorer might win that, and were still not tried.

## A third look

Simulated on one machine, calm seconds lose about this many points.

| | lane time that bought no depth, as in calls' fixed parts | stopped short | wrong class | idle | whole run |
| --- | --- | --- | --- | --- | --- |
| `accelerators` | 2.1 | 0.6 | 1.0 | 0.2 | 0.950 |
| `heavy_baselines` | 3.8 | 3.0 | 0 | 1.3 | 0.905 |
| `fast_cards_20ms` | 7.3 | 1.8 | 0 | 0 | 0.910 |
| `bidder` | 1.3 | 0.2 | 0.3 | 0 | 0.967, and 0.976 after [a fix](bugs/one-stall-sent-the-dearest-requests-to-the-wrong-class.md) |

We tried 19 more changes of the rule, each by itself on one seed, against 0.9046 on `heavy_baselines` and 0.9581 on the first 30 s of `accelerators`. None gained over 0.003, and none was kept.

| | heavy | accelerators |
| --- | --- | --- |
| part of a stage fills the end of a call | 0.9047 | 0.9581 |
| calls 1.3 times as long; 1.7 | 0.9045; 0.9025 | 0.9570 |
| a thin call starts 10 ms before the pacer is full; 5 ms after | 0.9069; 0.8754 | 0.9559; 0.9518 |
| a baseline takes along up to 10 fixed parts | 0.9069 | 0.9581 |
| thin up to 14 fixed parts | 0.8972 | 0.9588 |

Longer calls do waste less (8.1% of lane time, for 8.6), and lose as much elsewhere. Calm seconds are at or under the aims, with 0.96, 0.915 and 0.98 on `bidder`, so runs with faults miss them.
That would take fewer scorers on each host, which is still untried.
