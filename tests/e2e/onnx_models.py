"""Small ONNX models in the forms that exporters give them. Each has a simple formula."""

import runpy
from pathlib import Path

import numpy as np
import onnx
from onnx import TensorProto as T
from onnx import helper, numpy_helper
from onnx.helper import make_node as node

WEIGHTS = np.array([[2], [-1]])
seal = runpy.run_path(str(Path(__file__).parents[2] / "tools/seal-onnx"))["seal"]


def model(nodes, inputs, outputs, **constants):
    """Inputs and outputs are (name, type, shape), or whole descriptions."""
    def describe(ports):
        return [helper.make_tensor_value_info(*it) if isinstance(it, tuple) else it for it in ports]

    tensors = [numpy_helper.from_array(np.asarray(value), name) for name, value in constants.items()]
    graph = helper.make_graph(nodes, "test", describe(inputs), describe(outputs), tensors)
    opsets = [helper.make_opsetid("", 17), helper.make_opsetid("ai.onnx.ml", 2)]
    return helper.make_model(graph, ir_version=8, opset_imports=opsets)


def linear(rows="n", kind=T.FLOAT, weights=WEIGHTS, width=2):
    """x @ weights, from x of any type."""
    nodes = [node("Cast", ["x"], ["real"], to=T.FLOAT), node("MatMul", ["real", "w"], ["y"])]
    output = ("y", T.FLOAT, [rows, *weights.shape[1:]])
    return model(nodes, [("x", kind, [rows, width])], [output], w=weights.astype(np.float32))


def classifier(as_maps, classes=(0, 1)):
    """The second class's probability is the sigmoid of x @ WEIGHTS."""
    nodes = [node(
        "LinearClassifier", ["x"], ["label", "p"], domain="ai.onnx.ml", classlabels_ints=classes,
        coefficients=[-2.0, 1.0, 2.0, -1.0], intercepts=[0.0, 0.0], post_transform="LOGISTIC",
    )]
    output = ("p", T.FLOAT, [None, 2])
    if as_maps:
        nodes.append(node("ZipMap", ["p"], ["maps"], domain="ai.onnx.ml", classlabels_int64s=classes))
        output = onnx.ValueInfoProto(name="maps")
        maps = output.type.sequence_type.elem_type.map_type
        maps.key_type, maps.value_type.tensor_type.elem_type = T.INT64, T.FLOAT
    return model(nodes, [("x", T.FLOAT, [None, 2])], [("label", T.INT64, [None]), output])


def two_towers():
    """x @ user."""
    nodes = [node("Transpose", ["user"], ["column"]), node("MatMul", ["x", "column"], ["y"])]
    return model(nodes, [("user", T.FLOAT, [1, 2]), ("x", T.FLOAT, ["n", 2])], [("y", T.FLOAT, ["n", 1])])


def table(size):
    """The square root of the item's id, plus its price."""
    nodes = [node("Gather", ["roots", "item"], ["root"]), node("Add", ["root", "price"], ["y"])]
    inputs = [("item", T.INT64, ["n"]), ("price", T.DOUBLE, ["n"])]
    return model(nodes, inputs, [("y", T.DOUBLE, ["n"])], roots=np.sqrt(np.arange(size)))


def colours():
    """1 for red, 2 for blue, and else 0."""
    encode = node("LabelEncoder", ["colour"], ["y"], domain="ai.onnx.ml", keys_strings=["red", "blue"],
                  values_floats=[1.0, 2.0], default_float=0.0)
    return model([encode], [("colour", T.STRING, ["n", 1])], [("y", T.FLOAT, ["n", 1])])


def one_hot():
    """Columns for red and blue. Any other colour is an error."""
    encode = node("OneHotEncoder", ["colour"], ["y"], domain="ai.onnx.ml",
                  cats_strings=["red", "blue"], zeros=0)
    return model([encode], [("colour", T.STRING, ["n"])], [("y", T.FLOAT, ["n", 2])])


def share_of_list(length=None):
    """Each item's x over the sum of the list's. With a length, it takes one list, padded to that."""
    shape = [1, length] if length else ["n"]
    nodes = [node("ReduceSum", ["x"], ["sum"]), node("Div", ["x", "sum"], ["y"])]
    return model(nodes, [("x", T.FLOAT, shape)], [("y", T.FLOAT, shape)])


def echo(kind):
    """x itself."""
    return model([node("Identity", ["x"], ["y"])], [("x", kind, ["n"])], [("y", kind, ["n"])])


def quotient(operator, kind, divisor="n"):
    """x over, or modulo, by."""
    inputs = [("x", kind, ["n"]), ("by", kind, [divisor])]
    return model([node(operator, ["x", "by"], ["y"])], inputs, [("y", kind, ["n"])])


def above_the_mean(items, user, scores, reshaped):
    """x @ WEIGHTS, less the list's mean of that, plus the sum of `user`."""
    nodes = [node("MatMul", ["x", "w"], ["own"]), node("ReduceMean", ["own"], ["mean"]),
             node("Sub", ["own", "mean"], ["above"]), node("ReduceSum", ["user"], ["sum"], keepdims=0),
             node("Add", ["above", "sum"], ["all"]), node("Reshape", ["all", "shape"], ["y"])]
    ports = [("x", T.FLOAT, items), ("user", T.FLOAT, user)], [("y", T.FLOAT, scores)]
    return model(nodes, *ports, w=WEIGHTS.astype(np.float32), shape=np.array(reshaped))


def product_with_the_mean(axes):
    """Each item's id times the mean of its list's, for any order of the axes `list` and `item`."""
    nodes = [node("Cast", ["x"], ["real"], to=T.FLOAT),
             node("ReduceMean", ["real"], ["mean"], axes=[axes.index("item")]),
             node("Mul", ["real", "mean"], ["y"])]
    return model(nodes, [("x", T.INT64, axes)], [("y", T.FLOAT, axes)])


def generated(seed, size):
    """A table of the items' ids, and then layers in a random order, most of which mix a run's rows."""
    random = np.random.default_rng(seed)
    layers = [
        lambda x, t, y: [node("MatMul", [x, "square"], [t]), node("Tanh", [t], [y])],
        lambda x, t, y: [node("ReduceMean", [x], [t], axes=[0]), node("Sub", [x, t], [y])],
        lambda x, t, y: [node("CumSum", [x, "zero"], [t], exclusive=1), node("Sub", [x, t], [y])],
        lambda x, t, y: [node("Gather", [x, "zero"], [t]), node("Add", [x, t], [y])],
        lambda x, t, y: [node("DynamicQuantizeLinear", [x], [t, t + "s", t + "z"]),
                         node("DequantizeLinear", [t, t + "s", t + "z"], [y])],
    ]
    nodes = [node("Gather", ["table", "item"], ["x0"])]
    for at, pick in enumerate(random.permutation(len(layers))[:3]):
        nodes += layers[pick](f"x{at}", f"t{at}", f"x{at + 1}")
    nodes.append(node("MatMul", ["x3", "w"], ["y"]))
    shapes = {"table": (size, 256), "square": (256, 256), "w": (256,)}
    weights = {name: random.normal(0, 0.1, shape).astype(np.float32) for name, shape in shapes.items()}
    weights["table"][0] = 0  # The padding row, which is all that made-up items reach.
    return model(nodes, [("item", T.INT64, ["n"])], [("y", T.FLOAT, ["n"])], zero=np.int64(0), **weights)


def save(saved, path, external=False):
    if external:
        path.with_suffix(".data").unlink(missing_ok=True)
        options = {"location": path.with_suffix(".data").name, "size_threshold": 0}
        onnx.save(saved, str(path), save_as_external_data=True, **options)
        return seal(path)
    onnx.save(saved, str(path))
