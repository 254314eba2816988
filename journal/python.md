# The Python package

## The problem

To serve three PyTorch models, a first user wrote about 150 lines for streams, shared calls and padding, from `ranker.proto`. A caller had to generate stubs, and fill messages an element at a time.

## What a model declares

Inputs use the words of [`models.toml`](declaring-a-model.md), so there is one thing to learn. Three rules are stricter than there.

| rule | why |
| --- | --- |
| Whole numbers state a bound. | On a GPU, an index outside a table is an assertion in a kernel, after which the process can run nothing. A retry alone cannot mend that, so the index must never get there. |
| Only a stated `pad` allows padding. | Without one, requests are grouped by the length of their lists. That is slower, and never wrong. |
| NaN and infinity are refused unless declared. | `0 * NaN` is NaN, so a mask does not keep one from its neighbours. |

The bounds also make the trials at the start useful. The host's made-up ids are all 0, so it cannot see that a transformer over ids compares them. Here ids are random, and a stock `TransformerEncoderLayer`
is refused if it runs over the list, or over a history without its mask, in 32 bits and in 16.

Kernels for different shapes round differently, by percents in 16 bits. One tolerance would then hide a small leak between requests. So trials that keep the shapes and change only the neighbours get a hundredth of it.

## A run that fails

It is halved, which took under 20 runs for one bad request in 32, where retrying each takes 33. Made-up items run after each failure, so a broken model blames no caller.
The retries' time is reported as the bad request's own, since the host would otherwise divide it among all of the call's requests.

An ONNX host leaves out an item whose score is NaN, with a warning. `ScoreResponse` has no warning, so here the request fails, and no item vanishes in silence.
For the same lack, a request that only a deeper scorer rejects gets no warning, and the ranker logs it.

## Speed

Microseconds of processor time to build a request and to score a call, from `bench/python/run.py`. They are medians of three alternated runs on a machine at a load of 50, which differed by up to 70%.

| requests x items | repeated fields, by `tolist` and `fromiter` | real numbers as bytes, ids copied as a message (chosen) | and a short cut for converting ids |
| --- | --- | --- | --- |
| 1 x 10 | 27; 163 | 21; 128 | 21; 134 |
| 1 x 500 | 425; 904 | 68; 241 | 65; 230 |
| 1 x 10,000 | 8,632; 13,698 | 1,109; 2,209 | 1,077; 1,968 |
| 32 x 10 | 26; 2,725 | 22; 2,722 | 20; 2,289 |
| 32 x 500 | 424; 26,148 | 59; 6,052 | 68; 6,089 |

The first version had no loop in Python, and still made a Python object for each float. A packed field of floats is a `bytes` field on the wire, so protobuf's own `BytesValue` and `Any` carry an array's memory, and we encode nothing.
The short cut was within the noise, and is gone.

What is left is about 80 µs a request, in small calls of NumPy and protobuf, and 0.09 µs for each whole number, which is a varint. A field of raw tensors in `Values` would remove the second.

All runs take turns on one thread, because libraries warm up for each thread. In three pairs of runs, a call's round trip took 360 to 560 µs with that hand-over, and 300 to 500 without.

## Wrong guesses

- **Short lists would share calls.** With stages of 3,000 items and `batch_items` of 1,024, no two lists of one item ever did. The host counts a slice by its stage's length. The default is now 4,096, and the manual says so.
- **An export with named dimensions would need no `dims`.** It only spares the host's message its question marks.
- **PyTorch for the tests could come from Debian 12.** That is 1.13, with 148 packages. `make test-python` takes it from conda-forge, which also tests newer gRPC, protobuf and NumPy than `make test` does.

## Not measured

No accelerator could be had, so the CUDA branch of `tariff/torch.py` has never run, and its tests exist only where there is a GPU. There are no CUDA graphs, which would need padding to fixed sizes.
On a busy processor, a line fitted the example's heavy model, from 25 to 4,000 items, with a worst error of 19, 28 and 41% in three runs.
