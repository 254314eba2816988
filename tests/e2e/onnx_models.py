"""Small ONNX models in the forms that exporters give them. Each has a simple formula."""

import numpy as np
import onnx
from onnx import TensorProto as T
from onnx import helper, numpy_helper
from onnx.helper import make_node as node

WEIGHTS = np.array([[2], [-1]])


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


def classifier(as_maps):
    """The second class's probability is the sigmoid of x @ WEIGHTS."""
    nodes = [node(
        "LinearClassifier", ["x"], ["label", "p"], domain="ai.onnx.ml", classlabels_ints=[0, 1],
        coefficients=[-2.0, 1.0, 2.0, -1.0], intercepts=[0.0, 0.0], post_transform="LOGISTIC",
    )]
    output = ("p", T.FLOAT, [None, 2])
    if as_maps:
        nodes.append(node("ZipMap", ["p"], ["maps"], domain="ai.onnx.ml", classlabels_int64s=[0, 1]))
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


def save(saved, path, external=False):
    if external:
        path.with_suffix(".data").unlink(missing_ok=True)
        options = {"location": path.with_suffix(".data").name, "size_threshold": 0}
        return onnx.save(saved, str(path), save_as_external_data=True, **options)
    onnx.save(saved, str(path))
