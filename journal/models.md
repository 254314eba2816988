# Serving models with no glue code

## The problem

A newcomer needed 51 to 67 lines of glue to put an ONNX model behind Tariff, and a byte format of their own for the candidates. Answers had no scores.

## The messages

| candidates as | for | against |
| --- | --- | --- |
| a list of items, each with its features | the most obvious | a message for each item, so parsing grows with the list |
| one tensor in bytes | compact, and no work for routers | byte order and shapes are the caller's problem, and every model must take the same columns |
| ids, and named columns of packed numbers (chosen) | plain lists in any language and in JSON; a column of floats parses as one copy; each model picks its columns | a gateway would parse it, if left alone |

A message field and a bytes field are alike on the wire. So the gateway parses around the candidates, keeps their bytes, and appends them to the payload, which
links already send in a frame of its own and encrypt once. The gateway only counts their fields, to keep a flood of tiny ones from the host. The price is that a wrong
length is found only at the host, and that no router knows a list's length. Ids are unique once the host has checked them, so a later handoff needs only the request and the kept ids.

More candidates than any depth reads draw a warning, not an error, or else an edit of the policy could fail every caller. For the same reason, a feature that only a deeper
scorer misses costs just that depth.

## ONNX Runtime

conda-forge's build needs a newer C++ library than Debian 12's, which a process cannot load once it has the older one. That rules out a plug-in. Linking it into `tariff-host`
would put it into the package and into each of the lab's hundred hosts. So it has a program of its own, to which `tariff-host --models` gives way.

| question | choice | why |
| --- | --- | --- |
| When is a file whole? | when its stamp is the same half a second later, and again after loading | Polling also follows links, network folders and files that arrive in any order. |
| External data | loaded from a deleted copy | ONNX Runtime can map it into memory, so `cp` over it would change a model that serves. |
| A NaN score | leaves its item out, with a warning | One missing feature should not fail an auction. All NaN is the ranker's failure. |
| A listwise model that is not declared | refused at the start, if an item scores differently alone and among others | Shared runs would mix users' lists without a sign. The check misses weak effects, and models whose inputs are all whole numbers. |
| A changed set of scorers | told in the host's beats | Dialling again would drop the requests in flight. |

We first warmed up on made-up values alone. Of six models that skl2onnx 1.20 exported from scikit-learn, five gave scikit-learn's own scores with no settings but their file.
The sixth, a pipeline with a one-hot encoder, rejected the made-up category and could not start. Hence `sample`. No export from PyTorch or TensorFlow was tried; the tests build their forms by hand.

The Open Inference Protocol is a second `Model` behind the same mapping. Neither Debian nor the conda-forge packages at hand had MLServer, so it is checked only against a server
written from the published protocol.

## Listwise scorers

The scheduler sizes, splits and meters calls in several places. Instead of a rule in each, a listwise stage is offered as one long item that runs alone. `Progress` then lets
it serve only depths with just that many items. A baseline's list can still grow, by being scored anew, so its answer is kept first.

## What a host adds

[The results](figures-before-0.5.0.md#model-files) miss the aim of 15%. For the smaller network, by sampling:

| share of the host's time | 3,000 requests a second | 30 |
| --- | --- | --- |
| ONNX Runtime | 67% | 32% |
| the kernel, mostly switches between threads | 12% | 35% |
| Tariff's code | 10% | 16% |
| of that, checking candidates, filling tensors and picking the best | 3% | 1.5% |
| the C library, mostly allocation and copies | 6% | 8% |
| decryption and Protocol Buffers | 4% | 6% |

We had expected the tensors to matter. They do not: the cost is the host's own, for each request and each wake-up, as with [any ranker](real-hosts.md). At 30 requests a second, the
pause clock's thread made 129 of about 290 wake-ups a second. It now ticks only during a call. Together with jemalloc and a plain copy for rows of the same type, that took the rest from 847 to
707 µs at 30 a second, and changed nothing at 3,000 (138 and 143 µs). Those are single runs, not taken apart, and within the spread of later ones.

## MovieLens

The graphs hold the catalogue, so a request is 600 ids and the movies seen. Their NDCG at the deepest pin, 0.373, is what the Python ranker gave at the same rate.

Three runs at 1,600 requests a second, on four shared cores, are left out of [the results](figures-before-0.5.0.md#movielens). Their hosts seemed to spend 1.4 to 1.5 lanes of a budget
of one, and Tariff led by 0.004 to 0.006. We take it that the Python client fell behind, since on twelve cores the spend was 1.0. The script now says when it does. In the runs that count, Tariff
is behind at that rate: the 20-item depth just fits, and Tariff leaves a fifth of the requests below it while it gives 3 to 6% the next one. That looks like the known [gap in the demand](real-hosts.md#a-gap-in-the-demand).

Lists of random lengths, from 10 to 400, were all answered at 2,000 requests a second on two lanes, with a median of 10 to 12 ms, as were lists of a fixed 205. At 2,400, which is the host's limit, 98.4% were.
