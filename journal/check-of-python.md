# A check of the Python package

A model-run check by someone who wrote none of [the package](python.md). It also covers two changes of the same day: a connection for each call to a service, and the rule on a model's file times.
All ran on real processes, on one 32-core machine at a load of about 55.

## From the manual to an answer

The wheel built, installed and served the checker's own models: attention over a masked history with dropout and batch normalization, and a transformer over the list.
PyPI was out of reach, so the fresh environment had its dependencies from conda-forge, and `pip` resolving them is untested.
The manual missed one step. A scorer of a product needs `PRODUCT/NAME`, and without it callers saw only `NO_HOST`.

Every answer was compared with PyTorch's, at the depth that it named. Lists had 1 to 400 items, ids lay from 2^53 to 2^63, histories were uneven, and floats had three widths. Three products shared the ranker.
Callers were 16 threads, or 24 tasks with a short timeout on three calls in ten. The ranker was killed and paused under them.

| run | answers | wrong |
| --- | --- | --- |
| before the fixes, with unchanged models | 9,611 | 0 |
| then, after the ranker restarted with a scorer made listwise | 2,738 | **602** |
| all of that again, after the fixes | 7,863 | 0 |

Ties, NaN, infinities, empty lists and repeated ids did as documented. No answer had another caller's data.

## Wrong answers

| fault | fix |
| --- | --- |
| A host kept its first description, and sent pieces of lists to a model that had become listwise. The protocol's page said to restart the host, and the Python page did not. | A lane of a streaming ranker asks `Describe` on each new connection. The host takes no work if a scorer became listwise, and logs why. |
| NumPy makes floats of `[2**53 + 1, 5, 2**63 + 1]`, and of a list that mixes `int` and `uint64`. The rounded feature then passed the ranker's test for whole numbers. | Such a list stays exact, or is refused. |
| A model that sorts its output was told to state `listwise=True`, and then passed. | A trial refuses it. |
| `listwise=False` was tried only on made-up items. | Real requests are sampled, on the host's schedule and with its tolerance. |
| Given `model.forward`, the module stayed in training mode. Batch normalization in a listwise model then passed the trials. | A method's module is treated as the module. |
| A masked array lost its mask. | It is refused. |
| Beside `light`, a scorer named `*/light` would have had its requests scored by `light`. This was found by reading. | Such names are refused. |

Two were [mended later](last-wrong-rankings.md): scores of `float64` tied as `float32`, and a ranker without streams was not asked again unless it named products or a call failed.

One test of the package failed by chance. gRPC shares connections among a process's channels, so a new client inherited a closed one's wait to reconnect, in 18 tries of 150. With a pool for each client, none did.

**Why the host does not take up the new description.** Rankings that are under way hold scores of pieces, and its costs are those of the old model. To stop is simpler, and is what it does for a lost product.
To ask every ranker on each connection would also change which unary calls count as lost, so only streams do. The first version failed a call whose host had stalled during that `Describe`, which an existing test caught.

**Why the tolerance has a floor.** It is a share of the request's own scores. In 16 bits, two scores that happen to lie near 0 are rounded by more than that, so the scale is at least that of made-up items.
With every request checked, a sound attention model failed none of 3,200 in each of `float32`, `bfloat16` and `float16`. That was on a processor: no accelerator could be had for this check either.

## A connection for each call

nginx 1.22 was the service, in a second network namespace, with the stock 28,232 ports. `wrk` called the gateway for 90 s, once for each framing, and saw no error or refusal.

| the response ends by | calls a second | most sockets in `TIME_WAIT`, of nine looks: the host's | the service's |
| --- | --- | --- | --- |
| `Content-Length` | 2,796 | 1 | 0 |
| its last chunk | 2,030 | 1 | 0 |
| closing | 2,026 | 1 | 14,115 |

The rates are those offered, and no limit. The one socket was the check's own `curl`. Sockets that wait at the service hold none of the host's ports. Nothing tracked connections between the two, as a NAT would.

## Files that were written minutes apart

A sound model whose two files lay 50 s apart served at once. At 300 s the host waited, and logged every 10 s the gap and to `touch` both. It served 1.4 s after that.
So the message is clear, but it is only in the log, and nobody can `touch` a read-only image. The manual now says to do that in the image's build.
