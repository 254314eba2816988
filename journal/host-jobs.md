# What a request costs a host, apart from scheduling

## The problem

In `one_machine` a host took 24 µs a request without scoring, and a million requests a second leave it 5.5. This entry covers the boundary and the job: from a `Work` frame to a `Job`, and from a job to its `Reply`.
Each request was parsed into a message, made a job of 52 members behind two shared pointers, and was looked up in hash tables about ten times. Each reply stated the load anew, and was serialized twice.

`bench/host_role` drives a whole host with frames, on a simulated clock and with a ranker that scores nothing. It has no socket and no codec. By default it is one host of `one_machine`: 21,000 requests a second, of which about 65 are open.
The ranker's own allocations are 2.14 a request.

    valgrind --tool=callgrind --toggle-collect='*Measure*' build/bench/host-role --requests 10000

## What each change gained

Each row is the one before it with one more change. The benchmark's digest and the records of nine simulated scenarios stayed the same throughout.
The move to frames came before the benchmark, and was not measured by itself.

| change | instructions | allocations |
| --- | --- | --- |
| Frames, and one `RankRequest` that is filled anew | 62,070 | 5.47 |
| Runs in a ring, with answers in reused buffers. A load was still allocated for each. | 60,900 | 5.47 |
| One load and one reply struct a write; the last product and sender at hand | 58,470 | 4.35 |
| The pace's figures quoted once for each change; a cheaper hash of the request's kind | 57,110 | 4.35 |
| (The scheduler's hulls and meters, which are another subject) | 34,960 | 4.25 |
| Pooled jobs with a plain count; rare members behind pointers; one claim for `Refresh`, `Open` and `Take` | 31,750 | 2.25 |
| A run found by its number; a load shared without an atomic | 31,710 | 2.24 |

So this subject gave 8,200 instructions, and about 5,200 of it remain.

The next table sets the first row against c067c07e, which has the scheduler's gains too. It shows µs of processor time, in three alternating runs on a machine with a load average of 45.

| requests | before | after |
| --- | --- | --- |
| 21,000 a second | 17.9 to 18.6 | 9.4 to 9.6 |
| 200 a second | 21.3 to 23.5 | 13.5 to 15.0 |
| 2 KB each way | 19.2 to 20.0 | 9.9 to 10.4 |
| 100 KB each way, at 2,000 a second | 82 to 86 | 53 to 60 |

Real processes could not be compared. In three alternating pairs, 35 to 40% of the time was stolen, and both builds refused from a tenth to a half of the requests.

## Runs

A host remembers each answer until it is due, in case a copy of the request comes. That was a hash table, a heap of due times and an encoded reply. Nearly all of it is written and never read, so only writing must be cheap.

Runs now lie in a ring in the order of their arrival, and are chained from buckets as in an LZ77 compressor. A chain ends at the first number that the ring has passed, so nothing is unlinked, and no heap is needed.

- **A ring alone lets one long deadline hold up all the short ones,** and their payloads. So a run that outlasts the newcomer moves to the front.
- **Keeping the ranker's own `Ranked`** would spare the copy of an answer. But its memory would be freed 40 ms later, when it is cold, and a provisional answer is still the job's. We did not build it.
  An answer of up to 4 KB is copied into its slot's buffer, which takes 94 instructions for ten items. A larger final payload is moved.
- An answer with a tail, such as a sample's measurements, is still copied whole, with allocations.

## Jobs

A job is 2,360 bytes, of which a request with 4 scorers leaves about 400 untouched. What each solution reads comes first, then what each call does, and then the rest.
Five members mattered only to an explanation, and `Aim` no longer keeps them up for other requests.

## Wrong guesses

- **That instructions tell the cost.** On a real process that shared its core, `HostRole::Reply` had 108 instructions and took 610 ns. Half of that was one atomic increment, which waits for all earlier stores, and those had missed the cache.
  A third was the look at a bucket and its chain. The last row removes both, and gains 40 instructions.
- **That leaving out a repeated load changes no decision.** We sent it only with a link's first answer of a write, which left 0.01 loads a request for 1.14. The host gained nothing in this benchmark, which encodes nothing; the gain is the codec's and the matcher's.
  But seven of the nine scenarios took another course, probably because the simulator delivers a write's replies at different times, and each load was dated by its arrival. Three of 1,657 simulation tests then failed, so it was left out. It is at 9beac51d. The three were:

  | test | how |
  | --- | --- |
  | `LikeRequests.LoseNothingToAPinnedDepthThatJustFits` | a lift of 0.018504, against a bar of 0.018507 |
  | `SickReplica.CostsNoAnswerIsNamedAndIsLetBackIn/EMPTY_LISTS` | a host was still ejected at the end |
  | `KnownBugOfChance.BaselinesThatAlmostFillADividedBudgetAreRefusedNowAndThen` | the bug did not show |

  They look like chance, which we did not show. Leaving the load out only while `Network::Writing` would pass them, but only because the simulator never says that it is writing.

## The roofline, and what is left

By a count of what must be read and written, a plain request needs about 1,200 instructions here: 150 for the ranker's request, 120 for the bid, worths and costs, 120 for its run, 600 for its calls and the pace, and 200 for the answer and the pool.

| part | instructions | why it stays |
| --- | --- | --- |
| `Refresh`, `Take`, `Return` and sizing | 1,500 | Each change of progress or aim works out what is left and what is ready. Fewer calls a request would cut it. |
| The job, its costs and `Conform` | 1,000 | Every scorer is priced, though most requests use one or two. |
| The pace and the request's own costs | 650 | A Kalman step for each first call of a scorer. Observing one call in several would change decisions. |
| The answer and its run | 900 | |
| Checks of the work, and the ranker's request | 650 | `Begin` takes a protocol buffer. |
| `Aim` | 340 | It follows the number of solutions. |

The whole host has 30,100 instructions, so the goal, which is about 10,000 with the transport left aside, depends mostly on the scheduler.

- **Seven or so atomics remain:** the ranking's shared pointer in each call, and the snapshot's. A hung call may outlast its host, so a plain pointer needs every kind of lanes to take over the running jobs at the exit. That was not worth an estimated 0.1 µs.
- **`NextTick` takes about 100 instructions,** and no longer compares names. Emulated lanes ask for it once a turn, and real ones once a call, beside a lock and system calls. Caching it would need a hook on every way into `MeshRole`.
