# Optimised builds

A router's profile is flat: 200 functions, with 63% in our own code. So the compiler looked like the largest lever left, and we would keep a build that gained 15%.
**Link-time and profile-guided optimisation together saved 7 to 9% of the cores.** We did not keep it: `make tuned` still builds only a host, and the default build has neither.

**No run was clean** by the goal's rule: a share of 0.98, none late, and under 100 in a million refused. With under 2% stolen and requests kept at home, 504,000 a second refused only in the first second.

## The build

ac436f5a has it, and the next commit removes it. GCC 12 got `-flto -fprofile-use -fprofile-partial-training -fno-plt` for both programs, with 99.9% of the counts taken as hot.
It was trained on `steady`, `fast_cards_20ms` and `wide_hosts`, and not on the measured scenario. The lab kills its routers, and its senders leave by `_exit`, so both had to be made to write their profiles.
It took 12.6 minutes on 32 cores, with a plain build beside it. A plain build alone takes 4. We did not measure either optimisation by itself.

## Plain against tuned

`bench/one_machine.py SIZE --trip 100 --table` on a virtual machine of 32 EPYC cores, in turns. The code had routers, short waits and the host's search of long queues (76caed5b and ba81fdbf), but not the restored prefetches of 58a01969.
Cores are those of callers, routers and hosts, scoring included. "Added" is the way in and the way back, with the queue for a lane. Refusals cover all 12 s, and those after the first second are from a sample of one in a hundred.

| size | a second | build | stolen | share | late | refused | after 1 s | cores | added, p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4x4x10 | 420,000 | plain | 0.1% | 0.999 | 0 | 6,658 | 0 | 2.7 + 5.5 + 6.3 | 5.2 |
| | | tuned | 0.1% | 0.998 | 0 | 9,313 | 0 | 2.8 + 5.1 + 5.3 | 5.3 |
| 4x4x12 | 504,000 | plain | 0.7% | 0.999 | 0 | 38,057 | 0 | 2.8 + 6.1 + 7.5 | 5.8 |
| | | tuned | 0.4% | 0.995 | 0 | 15,425 | 0 | 2.8 + 5.7 + 6.7 | 5.4 |
| 6x4x10 | 630,000 | plain | 4.6% | 0.975 | 0 | 78,416 | 13,800 | 2.9 + 7.6 + 10.0 | 27 |
| | | plain | 5.6% | 0.666 | 0 | 226,731 | 150,000 | 2.9 + 7.6 + 9.2 | 31 |
| | | tuned | 26% | 0.107 | 70 | 1,048,542 | most | 2.5 + 6.4 + 6.5 | 33 |
| | | tuned | 27% | 0.019 | 88 | 1,685,433 | most | 2.5 + 6.4 + 7.2 | 34 |
| 6x4x12 | 756,000 | plain | 2.0% | 0.647 | 0 | 415,256 | most | 3.2 + 7.9 + 9.4 | 30 |
| | | plain | 18% | -0.169 | 13,973 | 2,763,474 | most | 3.0 + 6.7 + 6.8 | 36 |
| | | tuned | 8.9% | 0.730 | 0 | 301,007 | most | 3.0 + 7.6 + 9.6 | 31 |
| | | tuned | 42% | -1.122 | 15,275 | 6,231,144 | most | 2.0 + 3.8 + 3.0 | 38 |
| 7x4x12 | 882,000 | plain | 15% | -0.168 | 69 | 1,875,895 | most | 3.7 + 8.4 + 7.1 | 32 |
| | | tuned | 0.9% | 0.808 | 0 | 298,713 | 168,000 | 3.2 + 8.1 + 10.7 | 31 |
| 6x4x14 | 882,000 | tuned | 1.1% | 0.946 | 0 | 182,502 | 64,400 | 3.3 + 8.3 + 11.6 | 30 |
| 8x4x12 | 1,008,000 | tuned | 2.1% | 0.553 | 53 | 434,116 | most | 3.7 + 9.4 + 11.4 | 31 |

Only the first two pairs had equally quiet turns, and each ran once. There routers saved 7%, hosts 11 to 16%, and callers nothing.
Routers' time outside the kernel fell by 17 to 20%, but their time in it rose. A thread that finishes sooner probably writes smaller batches.
So the gain at saturation may be larger. The tuned 0.946 at 882,000 hints at that, but has no quiet plain run beside it.

## The plain build at ffcdc126

| size | a second | requests | stolen | share | late | refused | after 1 s | cores | added, p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4x4x8 | 336,000 | at home | 6.7% | 0.776 | 58 | 131,671 | 122,000 | 2.2 + 4.8 + 5.7 | 32 |
| 4x4x12 | 504,000 | at home | 0.2% | 0.998 | 0 | 18,959 | 0 | 2.7 + 6.0 + 7.6 | 5.2 |
| | | at home | 1.7% | 0.998 | 0 | 26,657 | 0 | 2.8 + 6.1 + 7.8 | 6.2 |
| | | at home | 33% | -0.130 | 186 | 2,553,613 | most | 2.0 + 4.1 + 3.8 | 34 |
| | | may cross | 0.1% | 0.998 | 0 | 40,652 | 0 | 2.7 + 7.1 + 8.0 | 5.7 |
| | | may cross | 3.3% | 0.957 | 0 | 70,445 | 30,200 | 2.7 + 7.3 + 8.5 | 17 |
| | | may cross | 34% | -0.445 | 300 | 2,919,977 | most | 2.6 + 5.0 + 3.8 | 33 |
| 6x4x8 | 504,000 | at home | 0.4% | 0.999 | 0 | 21,285 | 0 | 2.2 + 6.5 + 8.0 | 8.7 |
| 5x4x12 | 630,000 | at home | 0.3% | 0.994 | 0 | 50,668 | 1,500 | 2.5 + 6.4 + 8.6 | 10 |
| 5x4x14 | 735,000 | at home | 5.2% | 0.927 | 0 | 207,723 | 106,000 | 2.9 + 7.5 + 10.7 | 32 |

"May cross" is without `--trip 100`. Every run in both tables broke the checker's `refused_without_cause`. No answer was lost.

## What is in the way

- **The first second.** We hoped that the faster search of long queues would cure it. It still refuses 15,000 to 41,000 at 504,000 a second, against about 40,000 before. The goal allows 600.
- **More busy threads than cores.** With 28 such threads, routers wait for a core 1% of the time or less. With 42 or more and 630,000 requests, they wait 16 to 34%, though only 20 to 25 cores are in use.
  At 882,000, 42 threads got 0.946 and 49 got 0.808. Fewer and fuller processes may gain more than the compiler.
- **The way back.** It takes 4.2 to 4.6 ms at p99 in the quiet runs of four regions, and the way in 1.6 to 2.9. The goal for both together is 2.
- **Stolen time.** Every run with over 3% stolen missed 0.98.
