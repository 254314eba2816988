# Which kernels get empty tensors

## The problem

A new user's history is empty, and a model can empty any list by dropping its padding. We had guarded the operators that crash on that, and assumed that the others were right. [They were not](bugs/an-empty-history-was-ranked-wrongly.md).

## What the comparison found

About 120 kinds of small graph, with random shapes, axes, attributes and operator sets, ran in the host's own code and in ONNX 1.21's reference. Each had 400 seeds, and the products 1,500. Fresh memory was filled with huge numbers. With ONNX Runtime 1.24.2:

| operator | on an empty tensor | now |
| --- | --- | --- |
| reductions | ignore negative axes | other nodes give the result |
| `ReduceMax`, `ReduceMin` of whole numbers | give 0 | unsupported |
| `ReduceMean` of nothing | gives 0, where the reference and PyTorch give NaN | unsupported, but at the end of a loop, which is how `EmbeddingBag` is exported |
| `MatMul` | leaves sums of no terms unset, and drops the second operand's batch | other nodes give the result |
| `MatMulInteger` | leaves them unset | unsupported |
| `Gemm` | forgets `beta` | unsupported unless that is 1 |
| `Einsum` | crashes | other nodes give the result, if each letter of the equation is written out, and once in each operand |
| `Concat`, `ConcatFromSequence` | leave the room for a part of the wrong shape unset | the run fails |
| `OneHot`, `TopK` | divide by zero | unsupported, but for the top 0 of nothing |

By the way it showed that `Pad` leaves its result unset if it is to reflect more than a short list has. That now fails the run.

The reference has faults of its own, such as a `Gather` that loses an empty result's shape. The test replaces eight of its operators.
Of 19 PyTorch models, from both exporters, none was wrong on an empty or padded history. A plain mean and a transformer layer are unsupported, and so is the newer exporter's scaled dot-product attention.

## Options

| option | why it lost |
| --- | --- |
| Make negative axes positive at the load | It needs each tensor's rank, which a file need not state. It would also have mended only the first row. |
| Guard the file's own graph | The runtime then fuses nodes into kernels that nobody has compared, and each guard prevents a fusion. |
| A second, careful session for runs with empty tensors | It doubles the weights in memory, and the first must still notice that a tensor is empty. |
| Give the mean of nothing as NaN | A later `Relu` or comparison can turn that into a number, and `EmbeddingBag` counts on 0. |
| **Let the runtime optimize, and guard the graph that it makes** | Chosen. Each node is then one kernel, functions are inlined, and axes are constants. |

Only nodes that an open list or an operator like `Slice` feeds are guarded. A model with neither loads as before.

A guard hands its tensor on through a `Reshape`, which copies nothing but hides the sizes from shape inference. A model that [does not load so](bugs/guards-kept-sound-models-from-loading.md) gets guards that copy.
A list of the operators that need their inputs' sizes would have to follow every release of ONNX, so we let the runtime say.

## Cost

One run of 200 items with a history of 20, on a busy machine, twice each:

| model | without guards | with |
| --- | --- | --- |
| sum along a negative axis | 25, 22 µs | 34, 32 µs |
| masked mean | 27, 30 µs | 43, 41 µs |
| attention | 40, 41 µs | 44, 38 µs |
| two `Einsum`s | 33, 32 µs | 45, 46 µs |

A wrong guess: we first took `MatMul` for safe, since a plain product of two matrices is.
