"""Small ONNX graphs with random shapes and attributes, for each operator that may get an empty tensor."""

import numpy as np
from onnx import TensorProto as T
from onnx import helper, numpy_helper

CASES = {}


class Case:
    """A graph under construction, with the values of its inputs. Sizes of 0 are common."""

    def __init__(self, random):
        self.random, self.nodes, self.inputs, self.constants = random, [], {}, []
        self.opset = self.pick(11, 13, 17, 18, 20, 21)
        self._names = 0

    def since(self, opset):
        self.opset = max(self.opset, opset)

    def pick(self, *choices):
        return choices[self.random.integers(len(choices))]

    def size(self):
        return self.pick(0, 0, 1, 2, 3)

    def shape(self, least=1, most=4):
        return [self.size() for _ in range(self.random.integers(least, most + 1))]

    def axis(self, rank):
        return int(self.random.integers(-rank, rank))

    def axes(self, rank, least=1):
        chosen = self.random.permutation(rank)[:self.random.integers(least, rank + 1)]
        return [int(it) - self.pick(0, rank) for it in chosen]

    def like(self, shape):
        """A shape that broadcasts to this one, or now and then does not."""
        return [self.pick(*[it] * 8, 1, 1, 1, self.size()) for it in shape[self.pick(0, 0, 1):]]

    def name(self):
        self._names += 1
        return f"t{self._names}"

    def values(self, shape, kind=np.float32):
        return self.random.uniform(0 if kind is bool else 1, 2 if kind is bool else 4, shape).astype(
            np.int8 if kind is bool else kind).astype(kind)

    def feed(self, value):
        self.inputs[name := self.name()] = np.asarray(value)
        return name

    def input(self, shape, kind=np.float32):
        return self.feed(self.values(shape, kind))

    def indices(self, shape, below):
        return self.feed(self.random.integers(-below, max(below, 1), shape))

    def constant(self, value, kind=np.int64):
        self.constants.append(numpy_helper.from_array(np.asarray(value, kind), name := self.name()))
        return name

    def weights(self, *shape, kind=np.float32):
        return self.constant(self.values(shape, kind), kind)

    def add(self, operator, *inputs, outputs=1, **attributes):
        """Returns the name of one of its outputs, or of all if `outputs` is a list."""
        names = [self.name() for _ in range(outputs if isinstance(outputs, int) else len(outputs))]
        self.nodes.append(helper.make_node(operator, inputs, names, **attributes))
        return self.pick(*names) if isinstance(outputs, int) else names

    def along(self, operator, tensor, axes, since, **attributes):
        """For an operator whose axes became an input with that operator set."""
        if axes and self.opset >= since:
            return self.add(operator, tensor, self.constant(axes), **attributes)
        return self.add(operator, tensor, **attributes, **({"axes": axes} if axes else {}))

    def subgraph(self, write, *inputs):
        outer, self.nodes = self.nodes, []
        outputs = [helper.make_empty_tensor_value_info(it) for it in write()]
        ports = [helper.make_tensor_value_info(name, kind, []) for name, kind in inputs]
        graph, self.nodes = helper.make_graph(self.nodes, self.name(), ports, outputs), outer
        return graph

    def model(self, output):
        """Dimensions are open, but for a last one that has entries, as in a list of embeddings."""
        def port(name, value):
            shape = [f"{name}_{at}" for at in range(value.ndim)]
            if value.ndim > 1 and value.shape[-1] and self.pick(True, False):
                shape[-1] = value.shape[-1]
            return helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(value.dtype), shape)

        graph = helper.make_graph(self.nodes, "case", [port(*it) for it in self.inputs.items()],
                                  [helper.make_empty_tensor_value_info(output)], self.constants)
        opsets = [helper.make_opsetid("", self.opset), helper.make_opsetid("ai.onnx.ml", 2)]
        return helper.make_model(graph, ir_version=10, opset_imports=opsets)


def case(names):
    """The function gets a Case and one of the names, and returns the graph's output."""
    return lambda write: CASES.update(dict.fromkeys(names.split(), write))


@case("Abs Ceil Celu Cos Dropout Elu Erf Exp Floor Gelu HardSigmoid HardSwish Identity IsInf IsNaN LeakyRelu "
      "Log Mish Neg NonZero Reciprocal Relu Round Selu Shape Sigmoid Sign Sin Size Softplus Softsign Sqrt "
      "Tanh")
def _(c, name):
    c.since({"Celu": 12, "Gelu": 20, "HardSwish": 14, "Mish": 18}.get(name, 0))
    return c.add(name, c.input(c.shape()))


@case("Add Div Equal Greater GreaterOrEqual Less LessOrEqual Mod Mul Pow Sub And Or Xor PRelu")
def _(c, name):
    c.since(13)
    kind = {"Mod": np.int64, "PRelu": np.float32}.get(name, c.pick(np.float32, np.int64, np.float64))
    kind, shape = bool if name in ("And", "Or", "Xor") else kind, c.shape()
    first = shape if name == "PRelu" else c.like(shape)
    return c.add(name, c.input(first, kind), c.input(c.like(shape), kind))


@case("Max Mean Min Sum")
def _(c, name):
    shape = c.shape()
    return c.add(name, c.input(shape), *[c.input(c.like(shape)) for _ in range(c.pick(0, 1, 2))])


@case("Not")
def _(c, name):
    return c.add(name, c.input(c.shape(), bool))


@case("Where")
def _(c, name):
    shape = c.shape()
    return c.add(name, c.input(c.like(shape), bool), c.input(c.like(shape)), c.input(c.like(shape)))


@case("Cast")
def _(c, name):
    source = c.input(c.shape(), c.pick(np.float32, np.int64, bool, np.float16))
    return c.add(name, source, to=c.pick(T.FLOAT, T.INT64, T.BOOL, T.FLOAT16, T.DOUBLE))


@case("Clip")
def _(c, name):
    return c.add(name, c.input(c.shape()), c.weights(), c.constant(5, np.float32))


@case("ReduceL1 ReduceL2 ReduceLogSum ReduceLogSumExp ReduceMax ReduceMean ReduceMin ReduceProd ReduceSum "
      "ReduceSumSquare")
def _(c, name):
    c.since(13)
    shape, since = c.shape(), 13 if name == "ReduceSum" else 18
    whole = name in ("ReduceMax", "ReduceMin", "ReduceProd", "ReduceSum", "ReduceL1")
    data = c.input(shape, c.pick(np.float32, np.float32, np.float64, np.int64) if whole else np.float32)
    noop = {"noop_with_empty_axes": c.pick(0, 0, 1)} if c.opset >= since else {}
    if c.opset >= since and c.pick(False, False, False, True):
        return c.add(name, data, c.feed(np.int64(c.axes(len(shape)))), keepdims=c.pick(0, 1))
    return c.along(name, data, c.axes(len(shape), 0), since, keepdims=c.pick(0, 1), **noop)


@case("Softmax LogSoftmax Flatten ArgMax Hardmax")
def _(c, name):
    c.since(13)
    return c.add(name, c.input(shape := c.shape()), axis=c.axis(len(shape)))


@case("Concat ConcatFromSequence SequenceAt")
def _(c, name):
    axis = c.axis(len(shape := c.shape()))
    parts = []
    for _ in range(c.pick(1, 2, 3)):
        own = [c.pick(*[it] * 9, c.size()) for it in shape]
        own[axis] = c.size()
        parts.append(c.input(own))
    if name == "Concat":
        return c.add(name, *parts, axis=axis)
    first = c.pick(0, 1)
    sequence = c.add("SequenceConstruct", parts[0]) if first else c.add("SequenceEmpty")
    for part in parts[first:]:
        sequence = c.add("SequenceInsert", sequence, part)
    if name == "SequenceAt":
        return c.add(name, sequence, c.constant(c.axis(len(parts))))
    return c.add(name, sequence, axis=axis, new_axis=c.pick(0, 1))


@case("SplitToSequence")
def _(c, name):
    axis = c.axis(len(shape := c.shape()))
    first = c.pick(0, shape[axis])
    sizes = c.pick([], [c.constant([first, shape[axis] - first])])
    parts = c.add(name, c.input(shape), *sizes, axis=axis, keepdims=c.pick(0, 1) if not sizes else 1)
    return c.add("SequenceLength", parts) if c.pick(0, 1) else c.add("SequenceAt", parts, c.constant(0))


@case("Split")
def _(c, name):
    c.since(13)
    axis, sizes = c.axis(len(shape := c.shape())), [c.size(), c.size()]
    stated = c.pick(True, False)
    shape[axis] = sum(sizes) if stated else 2 * sizes[0]
    if stated:
        return c.add(name, c.input(shape), c.constant(sizes), outputs=2, axis=axis)
    return c.add(name, c.input(shape), outputs=2, axis=axis, **({"num_outputs": 2} if c.opset >= 18 else {}))


@case("Reshape")
def _(c, name):
    c.since(14)
    shape = c.shape()
    target = [c.pick(it, it, it, 0, -1) for it in c.random.permutation(shape + [1])]
    return c.add(name, c.input(shape), c.constant(target), allowzero=int(-1 not in target and c.pick(0, 1)))


@case("Squeeze")
def _(c, name):
    axes = c.axes(len(shape := c.shape()), 0)
    for axis in axes:
        shape[axis] = 1
    return c.along(name, c.input(shape + [0] * (min(axes, default=0) >= 0)), axes, 13)


@case("Unsqueeze")
def _(c, name):
    return c.along(name, c.input(shape := c.shape()), [c.axis(len(shape) + 1)], 13)


@case("Transpose")
def _(c, name):
    return c.add(name, c.input(shape := c.shape()), perm=c.random.permutation(len(shape)).tolist())


@case("Slice")
def _(c, name):
    axes = c.axes(len(shape := c.shape()))
    starts, ends = ([c.pick(0, 1, -1, -2, 2 ** 62, -2 ** 62) for _ in axes] for _ in range(2))
    steps = [c.pick(1, 1, 2, -1) for _ in axes]
    starts = [it if step > 0 else c.pick(-1, 0, 2 ** 62) for it, step in zip(starts, steps)]
    return c.add(name, c.input(shape), *map(c.constant, (starts, ends, axes, steps)))


@case("Gather")
def _(c, name):
    axis = c.axis(len(shape := c.shape()))
    return c.add(name, c.input(shape), c.indices(c.shape(0, 2), shape[axis]), axis=axis)


@case("GatherElements ScatterElements")
def _(c, name):
    c.since(18)
    axis = c.axis(len(shape := c.shape(1, 3)))
    own = list(shape)
    own[axis] = c.size()
    inputs = c.input(shape), c.indices(own, shape[axis])
    if name == "GatherElements":
        return c.add(name, *inputs, axis=axis)
    return c.add(name, *inputs, c.input(own), axis=axis, reduction=c.pick("add", "max"))


@case("GatherND ScatterND")
def _(c, name):
    c.since(18)
    shape, picks = c.shape(), c.shape(1, 2)
    depth = c.random.integers(1, len(shape) + 1)
    inputs = c.input(shape), c.feed(np.zeros(picks + [depth], np.int64))
    if name == "GatherND":
        return c.add(name, *inputs)
    return c.add(name, *inputs, c.input(picks + shape[depth:]), reduction=c.pick("none", "add"))


@case("Compress")
def _(c, name):
    axis = c.axis(len(shape := c.shape()))
    flat = c.pick(True, False)
    mask = c.input([int(np.prod(shape)) if flat else shape[axis]], bool)
    return c.add(name, c.input(shape), mask, **({} if flat else {"axis": axis}))


@case("Expand")
def _(c, name):
    return c.add(name, c.input(c.like(shape := c.shape())), c.feed(np.int64(c.like(shape))))


@case("Tile")
def _(c, name):
    return c.add(name, c.input(shape := c.shape()), c.feed([c.size() for _ in shape]))


@case("Pad")
def _(c, name):
    shape = c.shape()
    pads = c.constant([c.pick(0, 0, 1) for _ in shape * 2])
    mode = c.pick("constant", "constant", "edge", "reflect")
    return c.add(name, c.input(shape), pads, c.weights(), mode=mode)


@case("ConstantOfShape")
def _(c, name):
    return c.add(name, c.feed(np.int64(c.shape(0))), value=numpy_helper.from_array(np.float32([3])))


@case("Range")
def _(c, name):
    return c.add(name, c.constant(c.pick(0, 1)), c.add("Size", c.input(c.shape())), c.constant(c.pick(1, -1)))


@case("CumSum")
def _(c, name):
    axis = c.constant(c.axis(len(shape := c.shape())))
    return c.add(name, c.input(shape), axis, exclusive=c.pick(0, 1), reverse=c.pick(0, 1))


@case("Trilu")
def _(c, name):
    c.since(14)
    return c.add(name, c.input(c.shape(2)), c.constant(c.pick(-1, 0, 1)), upper=c.pick(0, 1))


@case("TopK")
def _(c, name):
    axis = c.axis(len(shape := c.shape()))
    return c.add(name, c.input(shape), c.feed([min(c.size(), shape[axis])]), outputs=2, axis=axis)


@case("Unique")
def _(c, name):
    axis = c.pick({}, {"axis": c.axis(len(shape := c.shape(1, 3)))})
    return c.add(name, c.input(shape), outputs=c.pick(1, 4), **axis)


@case("OneHot")
def _(c, name):
    ids = c.input(shape := c.shape(), np.int64)
    return c.add(name, ids, c.constant(4), c.constant([0, 1], np.float32), axis=c.axis(len(shape) + 1))


@case("LabelEncoder")
def _(c, name):
    texts = c.pick(True, False)
    keys = {"keys_strings": ["1", "2"]} if texts else {"keys_int64s": [1, 2]}
    ids = c.values(c.shape(), np.int64)
    return c.add(name, c.feed(ids.astype(str).astype(object) if texts else ids), domain="ai.onnx.ml",
                 values_int64s=[5, 6], default_int64=7, **keys)


def factors(c, kind=np.float32):
    batch, (rows, inner, columns) = c.shape(0, 2), c.shape(3, 3)
    first = c.pick(*[c.like(batch) + [rows, inner]] * 3, [inner])
    second = c.pick(c.like(batch) + [inner, columns], [inner, columns], [inner])
    fixed = c.pick(False, False, True)
    return c.input(first, kind), c.weights(*second, kind=kind) if fixed else c.input(second, kind)


@case("MatMul")
def _(c, name):
    return c.add(name, *factors(c, c.pick(np.float32, np.float32, np.float64, np.int64)))


@case("Gemm FusedGemm")
def _(c, name):
    (rows, inner, columns), (a, b) = c.shape(3, 3), (c.pick(1, -1), c.pick(1, -1))
    bias = c.pick([], [c.input(c.pick([columns], [rows, columns], [1], [rows, 1]))])
    second = c.pick(c.input, lambda it: c.weights(*it))([inner, columns][::b])
    product = c.add("Gemm", c.input([rows, inner][::a]), second, *bias, transA=int(a < 0), transB=int(b < 0),
                    alpha=c.pick(1.0, 2.0), beta=c.pick(1.0, 1.0, 0.5))
    return product if name == "Gemm" else c.add(c.pick("Relu", "Sigmoid", "Tanh"), product)


@case("Linear")
def _(c, name):
    product = c.add("MatMul", c.input(c.shape(1, 2) + [3]), c.weights(3, 2))
    return c.add(c.pick("Relu", "Identity"), c.add("Add", product, c.weights(2)))


@case("FusedMatMul")
def _(c, name):
    batch, (rows, inner, columns) = c.shape(0, 2), c.shape(3, 3)

    def factor(*sizes):
        order = list(range(len(batch) + 2))
        order = c.pick(order, order[:-2] + order[:-3:-1], order[1:-1] + order[:1] + order[-1:])
        return c.add("Transpose", c.input(np.array(batch + list(sizes))[np.argsort(order)]), perm=order)

    product = c.add("MatMul", factor(rows, inner), factor(inner, columns))
    return c.add(c.pick("Mul", "Div"), product, c.weights())


@case("Einsum")
def _(c, name):
    c.since(12)
    equation = c.pick("nd,hd->nh", "nh,hd->nd", "bhd,bnd->bnh", "hd->d", "hd->dh", "sij,sjk->ik", "h,h->",
                      "nd,de,he->nh", "hh->h", "nd,hd", "...d,d->...")
    sizes = {it: c.size() for it in sorted(set(equation))}
    terms = equation.replace("...", "a").split("->")[0].split(",")
    shapes = [[c.pick(*[sizes.get(it, 0)] * 15, c.size()) for it in term] for term in terms]
    return c.add(name, *map(c.input, shapes), equation=equation)


@case("LayerNormalization SkipLayerNormalization")
def _(c, name):
    c.since(17)
    shape = c.shape(2, 2) + [c.pick(4, 4, 4, 0)]
    data = c.input(shape)
    if name == "SkipLayerNormalization":
        c.inputs[data] = c.values(shape := shape[:2] + [4])
        data = c.add("Add", data, c.add("Neg", c.add("Sqrt", data)))
    axis = c.pick(-1, 2, 1 if name == "LayerNormalization" else -1)
    return c.add("LayerNormalization", data, c.input(shape[axis:]), c.input(shape[axis:]), axis=axis)


@case("DecomposedLayerNormalization")
def _(c, name):
    data = c.input(c.shape(1, 2) + [4])
    centred = c.add("Sub", data, c.along("ReduceMean", data, [-1], 18))
    variance = c.along("ReduceMean", c.add("Pow", centred, c.constant(2, np.float32)), [-1], 18)
    scaled = c.add("Div", centred, c.add("Sqrt", c.add("Add", variance, c.constant(1e-5, np.float32))))
    return c.add("Add", c.add("Mul", scaled, c.weights(4)), c.weights(4))


@case("SimplifiedLayerNormalization")
def _(c, name):
    data = c.input(c.shape(1, 2) + [4])
    power = c.along("ReduceMean", c.add("Pow", data, c.constant(2, np.float32)), [-1], 18)
    scaled = c.add("Div", data, c.add("Sqrt", c.add("Add", power, c.constant(1e-5, np.float32))))
    return c.add("Mul", c.weights(4), scaled)


@case("BatchNormalization")
def _(c, name):
    c.since(15)
    return c.add(name, c.input([c.size(), 2] + c.shape(0, 2)), *[c.weights(2) for _ in range(4)])


@case("BiasGelu FastGelu")
def _(c, name):
    c.since(20)
    biased = c.add("Add", c.input(c.shape(1, 2) + [4]), c.weights(4))
    return c.add("Gelu", biased, approximate="tanh" if name == "FastGelu" else "none")


@case("QuickGelu")
def _(c, name):
    return c.add("Mul", data := c.input(c.shape()), c.add("Sigmoid", data))


@case("QuantizeLinear")
def _(c, name):
    c.since(21)
    scale = c.constant(0.5, np.float32), c.constant(3, np.uint8)
    return c.add("DequantizeLinear", c.add(name, c.input(c.shape()), *scale), *scale)


@case("MatMulInteger")
def _(c, name):
    return c.add(name, *factors(c, np.uint8))


@case("DynamicQuantizeMatMul MatMulIntegerToFloat")
def _(c, name):
    data = c.input(c.pick([0], [2, 0], [0, 2]) + [3])
    small, scale, zero = c.add("DynamicQuantizeLinear", data, outputs=[0, 1, 2])

    def linear():
        product = c.add("MatMulInteger", small, c.weights(3, 2, kind=np.int8), zero, c.constant(0, np.int8))
        return c.add("Mul", c.add("Cast", product, to=T.FLOAT), c.add("Mul", scale, c.weights()))

    return linear() if name == "DynamicQuantizeMatMul" else c.add("Add", linear(), linear())


@case("If")
def _(c, name):
    data = c.input(shape := c.shape())
    branches = [c.subgraph(lambda: [c.along("ReduceSum", data, [c.axis(len(shape))], 13)]) for _ in range(2)]
    return c.add(name, c.input([], bool), then_branch=branches[0], else_branch=branches[1])


@case("Loop")
def _(c, name):
    data, start = c.input(shape := c.shape(2, 2)), c.input(shape[1:])
    stacks = c.pick(0, 1)

    def body():
        row = c.add("Gather", data, "turn")
        return c.add("Identity", "again"), c.add("Add", "sum", row), *[c.add("Neg", row)] * stacks

    graph = c.subgraph(body, ("turn", T.INT64), ("again", T.BOOL))
    graph.input.append(helper.make_tensor_value_info("sum", T.FLOAT, None))
    turns = c.add("Gather", c.add("Shape", data), c.constant(0))
    return c.add(name, turns, c.constant(True, bool), start, outputs=1 + stacks, body=graph)


@case("GRU LSTM RNN")
def _(c, name):
    gates, (steps, batch) = {"GRU": 3, "LSTM": 4, "RNN": 1}[name], c.pick((0, 1), (1, 0), (0, 0))
    inputs = c.input([steps, batch, 2]), c.weights(1, 2 * gates, 2), c.weights(1, 2 * gates, 2)
    return c.add(name, *inputs, "", "", c.input([1, batch, 2]), outputs=2, hidden_size=2)
