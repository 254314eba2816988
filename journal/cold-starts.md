# Refusals in a fast fleet's first moments

A fleet that goes from nothing to 500,000 requests a second refuses 15,000 to 40,000 in its first 200 ms, and then none. That alone keeps `one_machine` from being clean at such rates. **It is not cured.**

## What happens

With 50,000 requests a second for each host and 100,000 for each router, on a Xeon:

| ms after the start | lane time a request | way in | at the host | way back |
| --- | --- | --- | --- | --- |
| 0 to 15 | 0.73 ms | 3 ms | 5 ms | 4 ms |
| 30 to 45 | 0.42–0.56 | 4–8 | 18–20 | 5–9 |
| 105 to 120 | 0.41–0.44 | 23–35 | 2–11 | 3–4 |
| settled | 0.35 | 1 | 1 | 3 |

A host's price follows its backlog, which is normally a debt to its pacer. At the start the pacer's bucket is full, so hosts buy depth until the same backlog is about a thousand real jobs.
A host then takes about 20 µs a request in place of 12. Deep requests also outlast a pulse, so each sends its baseline first, and routers carry two replies in place of one.

## What was tried

| change | outcome |
| --- | --- |
| Let a matcher raise its price in its first deadline. | The price was right from the first request. Never committed. |
| [Solve a long queue less often](host-speed.md). | In the product. A host's benchmark fell from 29 to 9 µs, and the refusals stayed. |
| A gateway samples a surge for learning at what it can afford, before its next tick (8982a209). | 4,000 to 6,900 refused, against 4,300 and 5,800. |
| Past 80 jobs, what a dense host buys counts for more in its backlog (c31e4fa1). | Time at the host fell from 18 to 5–8 ms. 0 to 20,000 were refused. |
| A dense host that reads requests late raises its price (the same commit). | 0 to 19,000 refused. |

Those runs were of 200,000 a second on ten cores of a loaded machine. On all 32 idle cores, at 756,000 a second for 5 s, in turn:

| | refused | share | stolen |
| --- | --- | --- | --- |
| with only the gateway's change | 6,561; 49,440 | 0.997; 0.996 | 0%; 1.1% |
| and the short queue, past 40 jobs | 63,577; 18,552 | 0.966; 0.999 | 1.6%; 0% |
| and the price for lateness | 21,848; 14,462 | 0.998; 0.996 | 0.5%; 0.7% |

Chance and stolen time outweigh all three, so the next commit took them out. Twelve more runs on an EPYC say nothing, since ten had over 6% stolen.

## The likely cause

We looked at hosts, because their ledgers showed requests that came with no time left. But the way in grows while the way back stays short, and a router serves its hosts' links before its callers'.
So it is probably the **router** that falls behind: it runs 70 to 80% of the time once settled. We have not profiled it in those 200 ms. That is the next step, with the cost of first touching its memory.
