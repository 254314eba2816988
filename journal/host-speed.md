# What a request costs inside a host

## The problem

A host of `one_machine` spent 24 to 29 µs on a request, without scoring, and the goal is 5.5. It holds 21,000 requests a second on eight lanes. They come in bursts of about 23, and each has two calls and is done in about a millisecond.
This entry is about the scheduler, the meters and the lanes. Frames, jobs and replies are the host's boundary, and are measured by `bench/host_role`.

`bench/scheduler_cost` plays that load against a simulated clock, so its counts repeat. It matches a real host's 2.1 calls a request and its price of 4.2. It prints a digest of every grant, answer, refusal and load,
and ten settings of it told at each step whether a decision had changed. Instructions are callgrind's, from Clang 16 at `-O2`. Times are processor time on a shared Xeon virtual machine with a load average of 30 to 55 on 32 cores, in single runs.

At the start a request took 56,000 instructions:

| part | instructions | why |
| --- | --- | --- |
| costs and hulls | 13,500 | Two hulls. Each costed 25 depths one by one, and went on to its last step. |
| solutions | 11,000 | 0.64 a request, since the queue was under 16 jobs for the end of each burst. |
| making way for baselines | 5,000 | On every event, for up to eight waiting baselines and every lane. |
| the rest | 26,000 | No function over 1,100. Calls were copied four times, and asked their window twice. |

## What each change gained

In order. The first four change no decision: the digests, and the records of nine simulated scenarios, stayed the same.

| change | instructions after it | µs |
| --- | --- | --- |
| at the start | 56,000 | 14.3 |
| All depths are costed in one pass over a tree of their stages. The hull is found four depths at a time, and only down to the price. The queue's lists hold plain pointers. | 41,300 | 11.3 |
| A call is built in its lane's slot, and lanes are sets of bits. A bound on a window's room spares most walks. Emulated lanes reuse their results. | 34,300 | 9.9 |
| A call is accounted for in one pass, and the knapsack keeps its rooms only once they bind. Jobs were pooled meanwhile, and this row includes that. | 28,700 | 8.4 |
| A steady window is bisected. | the same | the same |
| **A busy host's solution stands** for a tenth of the shortest deadline. A new job is held to its price, as in a long queue. | 18,400 | |
| **A busy host makes way for baselines once for each read,** and not at each request or end of a call. | 16,200 | 3.9 |

A host is busy from two requests in each period of writes, which is 600 a second at 50 ms. Other hosts decide as before. Allocations fell from 3.2 a request to 1.1: one is the stand-in's ranking, and the rest are blocks of the windows.

Other settings, in µs a request:

| host | before | same decisions | now |
| --- | --- | --- | --- |
| Fennel's: 50 a second, 5.5 calls each | 38 | 25 | 25 |
| 64 lanes at speed 1 | 11.8 | 7.1 | 5.8 |
| calls that cannot be stopped | 21 | 15 | 5.9 |
| shared calls, at 20 ms | 12.3 | 7.7 | 6.0 |
| an allowance of 1, and a standing queue | 15.1 | 9.8 | 8.1 |
| more baselines than fit | 160 | 12.8 | 10.8 |

**The last row was a cause of collapse.** A full window has thousands of runs, and admission walked over those that leave it within a deadline, for every lane. Under a steady allowance room only grows, and no faster than the clock,
so only the last of them can bind. A lane whose allowance has changed within the second still walks.

## What the two changes of behaviour cost

Share of the optimum, simulated with free processors. Each pair is one seed. Nothing was late or refused, and no promise was broken.

| scenario | before | after |
| --- | --- | --- |
| one host of `one_machine` | 0.9987 | 0.9982 |
| four hosts, at 60,000 a second | 1.0002 | 1.0003 |
| `fast_cards_20ms` | 0.9364 | 0.9375 |
| `bidder`, its first 34 s | 0.9790 | 0.9787 |
| `many_sites` | 0.9968 | 0.9961 |
| `wide_hosts` | 0.9990 | 0.9990 |

The lone host's p99 rose from 7.2 to 8.5 ms, and the four hosts' fell from 7.9 to 7.5.

## Real lanes

A lane's thread made six system calls to time a call. The timer that finds pauses now runs on while calls are frequent, and a thread that never lost its processor does not ask why. That leaves three, and 1.2 µs in place of 2.6.

## The stand-in ranker

Clang built its loops without wide vectors, since only GCC cloned them. It now picks its instruction set itself. The best ten are found by one pass over columns, keys' buffers are reused, and after 4,096 rankings only one in 16 is timed.
Its answers are the same. In ns, for a first stage of 470 items on average:

| | scoring | and the best 10 | and the best 100 |
| --- | --- | --- | --- |
| Clang, before and after | 2,460; 690 | 4,140; 1,080 | 6,200; 1,810 |
| GCC, before and after | 730; 900 | 1,890; 1,240 | 2,950; 2,040 |

In the benchmark, scoring fell from 7.6 µs a request to 3.1 with Clang. GCC's builds had most of that gain already.

## Real processes

One host at 21,000 a second, in turn with the fleet of ca5330c5, for 9 s each. The new build also has the boundary's first changes. The machine was so full that every run refused, from 1% to 26%, and a refusal is cheap.
So these show the direction only.

| | host, µs | scoring, µs | refused |
| --- | --- | --- | --- |
| before | 15.1, 21.0, 23.2 | 2.9, 6.6, 7.4 | 26%, 6%, 4% |
| after | 13.6, 13.9, 15.3 | 3.3, 4.2, 4.1 | 10%, 1%, 3% |

An earlier run of the old build, at a load average of 12, refused 11 requests and took 28.7 and 8.6 µs. In a profile of the new one, the scheduler, meters and lanes had 5.7 µs, jobs and costs 2.1, and links, the allocator and the kernel the rest.
That is twice the benchmark's time: caches were cold, and stalls made long queues.

## The roofline, and what is left

This is an estimate. One hull down to the price takes about 1,000 instructions. A call must pick its job, ask and charge a window and two buckets, write a grant and update the pace, for about 650. A job's beginning and end take 600.
That is **3,000 instructions, or 0.7 µs, and the benchmark takes five times as many.**

| part | instructions |
| --- | --- |
| sizing, permitting and starting calls | 3,100 |
| jobs' progress and ready items | 2,600 |
| ends of calls: meters, accounts and the pace | 2,500 |
| the hull | 1,900 |
| the stand-in, its emulated lanes and the benchmark | 1,700 |
| the queue's lists | 900 |
| admission, a job's beginning and end, and the rest | 3,500 |

No line has over 1.5%. What remains is the generality of each call: several payers, bounds, worst cases, probes and leases are each a few tests. Two things would remove more than a tenth: one call for a baseline and the rest of its stage, which gives up
running all baselines first; and a second, plain path for interruptible lanes with ample room, which would state the meter's rules twice. The first was built later, for [dense hosts](#dense-hosts).

## The real process

Two hosts of 24 emulated lanes each took 63,000 requests a second, with their fleet on ten cores of a Xeon virtual machine whose other 22 were compiling. Runs took 6 s. Those with over 1% stolen are left out.
Even without stolen time, one build's cost moved by up to a half from minute to minute, and the other roles' moved with it. So builds took turns.

Shares of the process, from 3 s of `cpu-clock` samples sorted by symbol, in one run each. Sampling adds about a tenth.

| | before, % | after, % |
| --- | --- | --- |
| stand-in's scoring | 21.7 | 20.8 |
| jobs, their costs and progress | 15.6 | 19.2 |
| calls, meters and the pace | 10.9 | 9.3 |
| the queue and admission | 9.1 | 5.8 |
| allocator and pools, with their cache misses | 9.0 | 6.3 |
| hulls and solutions | 4.7 | 5.7 |
| runs, answers and the ledger | 4.5 | 5.6 |
| emulated lanes | 3.0 | 3.1 |
| frames, links, the loop and copies | 11.8 | 11.7 |
| kernel and TLS | 9.6 | 12.3 |

The gap to the benchmark has no single cause. Transport is a fifth. The role itself takes 1.4 to 2 times as long when the machine's other cores are busy, in the benchmark too. The benchmark also lacked three things, which it now has:
scoring, deadlines out of order, and long queues. Wake-ups, timers and clock reads are under 2% together while turns are 1.1 ms apart.

µs a request, three runs each, in turn. *Whole* is the process's processor time over 3 s of steady load. The lab's two figures cover the whole run, and its sample of scoring includes the clock reads that time it.

| | whole | the lab's: host | scoring | refused of 755,822 |
| --- | --- | --- | --- | --- |
| before | 11.5, 11.7, 11.2 | 8.4, 8.6, 8.4 | 3.5, 3.4, 3.3 | 0; 4,064; 1,090 |
| after, with the same transport (two runs) | 8.7, 8.3 | 6.1, 6.0 | 2.4, 2.3 | 0; 0 |
| after, with the faster transport too | 9.2, 8.5, 7.4 | 6.8, 6.5, 5.7 | 2.8, 2.5, 2.2 | 1,346; 0; 0 |

**The goal of 5.5 µs without scoring is missed** on this machine. With routers' short waits, and a load average of 70, one run without sampling took 10.1 µs, of which the lab put 2.5 down to scoring. The kernel and TLS then have 18%.

### Changes that alter no decision

`bench/host_role --lanes 24 --rate 63000` kept its digest, and nine simulated scenarios their records. Together the first five took the whole process from 11.5–11.9 µs to 10.1–10.6, and the benchmark with scoring from 7.3 to 5.9 (medians of nine).
The machine was too noisy to time each alone, so the table has the shares of the profile that each was aimed at.

| change | before | after |
| --- | --- | --- |
| The stand-in scores in named vectors, with no scalar tail. It sorts a stage's input only if some depth scores part of it. For 440 items, AVX-512; AVX2, in ns: scoring | 720; 1,200 | 520; 790 |
| and with the best 100, a second stage and the best 10 | 2,250; 3,500 | 1,330; 1,920 |
| Rankings and their keys are pooled, and a job is freed as it is answered, so `malloc`'s own cache always serves the answer. The C library's share | 10.7% | 6.1% |
| A run's bucket has a mark for each key, and the ring is fetched ahead. `OnPeerWork` | 2.1% | 1.8% |
| Admission skips its pass if all baselines surely fit, and dispatch skips those that are on a lane. `Misfit` | 1.3% | 0.3% |
| No call makes a pass over all lanes for the next end, the first limit or the committed time. Instructions of `Finish` and `TakeFinished` | 1,030 | 660 |
| Optional work is searched 16 jobs at a time, and its lists move their shorter side. Instructions with 1,500 requests open; with 130 | 84,700; 15,100 | 69,900; 15,200 |

In `bench/scheduler_cost`, a host of 64 lanes takes 12% fewer instructions. Hosts with a few jobs take 2% more, or 1,000, for the further lists. Real lanes were not timed again.

### Long queues were a cliff

Most refusals came in a run's first 200 ms. The price starts low and the pacers are full, so about 1,500 requests wait. A new job then upsets the solution, which took 1 ms and was due every 1 ms. The thread ran all the time, and requests lay unread until their time was up.
A stall can start the same. `--budget 1 --price 1` shows it in the benchmark, at 29 µs a request, where 16 fill a thread.

One cause is left. In a run's first 300 ms, protobuf and `malloc` take 13 to 16% of a host, and later 6%. A gateway asks for every answer to be measured until it has counted its own rate.

### Dense hosts

A host is dense from 5,000 requests a second, where a microsecond for each is half a percent of a core. Other hosts decide as before. Instructions a request, with turns of 200 µs, each after the one above:

| change | usual queue | long queue |
| --- | --- | --- |
| before | 18,100 | |
| **A baseline takes the rest of a brief stage along,** as 62% of requests want. Calls fall from 2.0 to 1.4. Brief is what a waiting baseline already lets finish. | 15,700 | |
| **The pace hears of one call** of each scorer in 200 µs. | 15,100 | |
| **Only a write's first answer carries the load.** That saves bytes and the matcher's work, which this benchmark does not count. | 15,100 | 69,900 |
| **A solution stands for 8 µs a job,** up to a quarter of the deadline. | the same | 30,400, and 9 µs |

Share of the optimum, simulated with free processors, which hides what these changes gain. Two hosts of 12 lanes take 63,000 a second. Nothing was late, and no promise was broken.

| scenario | seeds | before | all four | only the load | only the solutions |
| --- | --- | --- | --- | --- | --- |
| steady\* | 1 | 0.9986 | 0.9990 | 0.9985 | 0.9986 |
| at 20 ms\* | 1 | 0.9990 | 0.9993 | | |
| a slow host, values times 8, and a cut\* | 1 | 0.9083 | 0.9104 | | |
| sixfold for a second; 73,100 and 73,349 refused\* | 1 | 0.9464 | 0.9456 | | |
| a budget of 1, so a standing queue | 1 | 1.0001 | 1.0002 | 0.9989 | 1.0002 |
| the same, threefold for a second and then at 0.4 | 9 | 0.968 (0.953–0.990) | 0.965 (0.939–0.980) | 0.966 | 0.956 |
| `fast_cards_20ms` as it is | 6 | 0.933–0.940, and twice 0.86–0.87 | 0.926–0.940 | | |

\* Before the limit on waiting work that is described next.

**Joined calls first lost 7 points with a standing queue.** They were limited only by the baselines that wait, and so passed deep work until that ran out of time. Now all waiting work must be under a pulse of the lanes' time.
Rarer solutions may cost a point in a surge. With real processors the alternative is a full thread. Either change alone lifts the two low runs of `fast_cards_20ms`, so that is chance, and their cause is not known.

### Tried, and left

| option | result |
| --- | --- |
| the heap in huge pages | about 3% in three pairs of runs, which is within the noise |
| pools that fetch one line ahead, not 16 | no change |
| `Progress` inline in its header; a bid checked in vectors | 0 and 45 instructions |
| a whole depth in one call | not built: a real lane would have to open stages outside the host's lock |

A request still takes 15,000 instructions, and no function has over 5% of them. The hull is a tenth, calls a third, and the queue's lists 7%.

## Wrong guesses

- **That lanes should pull from a heap.** The search for the next job took about 200 instructions, over ten entries in one array. Its rule, shortest first within what earlier jobs can spare, is no order that a heap could keep. It was left.
- **That a hull which stops at the price makes solutions cheap.** It took 7% off them. Their cost is the steps that are bought.
- **That Clang would vectorise the selection once it had AVX-512.** It unrolled it to 26 KB, more than the rest of the path could spare of the instruction cache, and took 2 µs. The loops now name their vectors.
- **That the ledger or wake-ups mattered.** At the start the whole kernel had under 4% of a host, and the ledger's writing did not show.
- **That the real process had a cost of its own,** such as timers or wake-ups. It had long queues, and slower cores.
