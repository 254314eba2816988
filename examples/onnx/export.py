"""Writes two small ONNX models with made-up weights, for those who have none at hand.

Both take `x`, of shape [items, 3]: an item's price and rating, and the user's age. Both give the
chance of a click.
"""

import argparse
from pathlib import Path

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

# Cheap items with good ratings get clicked.
TASTE = np.array([[-0.05], [0.8], [-0.06]], np.float32)


def network(layers: list[np.ndarray]) -> onnx.ModelProto:
    nodes, value = [], "x"
    for index in range(len(layers)):
        last = index == len(layers) - 1
        nodes.append(helper.make_node("MatMul", [value, f"weights{index}"], [f"sum{index}"]))
        value = "click" if last else f"layer{index}"
        nodes.append(helper.make_node("Sigmoid" if last else "Tanh", [f"sum{index}"], [value]))
    graph = helper.make_graph(
        nodes,
        "clicks",
        [helper.make_tensor_value_info("x", TensorProto.FLOAT, ["items", 3])],
        [helper.make_tensor_value_info("click", TensorProto.FLOAT, ["items", 1])],
        [numpy_helper.from_array(it.astype(np.float32), f"weights{at}") for at, it in enumerate(layers)],
    )
    return helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    folder.mkdir(parents=True, exist_ok=True)
    gains = np.random.default_rng(1).uniform(0.1, 1, (1, 256))
    onnx.save(network([TASTE]), str(folder / "light.onnx"))
    onnx.save(network([TASTE @ gains, np.eye(256), gains.T / 64]), str(folder / "heavy.onnx"))


if __name__ == "__main__":
    main()
