"""Writes the trained scorers as folders for `tariff-host --models`.

Each ONNX graph holds the catalogue and works out its own features, so a request needs only the
candidates' ids and the movies that its viewer has seen.
"""

import json
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path

import numpy as np
import onnx
import xgboost
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

from model import ANSWER_ITEMS, DOT_FACTORS, MORE_FACTORS, Catalogue, Model


class Graph:
    """Each method returns the name of the value that it adds."""

    def __init__(self) -> None:
        self._nodes: list[onnx.NodeProto] = []
        self._constants: list[onnx.TensorProto] = []
        self._seen = self.op("Squeeze", "seen", self.constant(np.array([0])))

    def op(self, kind: str, *inputs: str, **attributes: object) -> str:
        name = f"{kind}{len(self._nodes)}"
        self._nodes.append(helper.make_node(kind, inputs, [name], **attributes))
        return name

    def constant(self, value: NDArray) -> str:
        name = f"constant{len(self._constants)}"
        self._constants.append(numpy_helper.from_array(value, name))
        return name

    def rows(self, table: NDArray) -> tuple[str, str]:
        """Those of the candidates, and those of the movies seen."""
        name = self.constant(table.astype(np.float32))
        return self.op("Gather", name, "movie"), self.op("Gather", name, self._seen)

    def total(self, rows: str) -> str:
        return self.op("ReduceSum", rows, self.constant(np.array([0])))

    def mean(self, rows: str) -> str:
        return self.op("ReduceMean", rows, axes=[0])

    def dot(self, rows: str, viewer: str) -> str:
        return self.op("Gemm", rows, viewer, transB=1)

    def likeness(self, factors: NDArray) -> str:
        own, seen = self.rows(factors)
        return self.dot(own, self.total(seen))

    def save(self, score: str, path: Path) -> None:
        inputs = [
            helper.make_tensor_value_info("movie", TensorProto.INT64, ["items"]),
            helper.make_tensor_value_info("seen", TensorProto.INT64, [1, "seen"]),
        ]
        output = helper.make_tensor_value_info(score, TensorProto.FLOAT, ["items", 1])
        graph = helper.make_graph(self._nodes, path.stem, inputs, [output], self._constants)
        opsets = [helper.make_opsetid("", 17), helper.make_opsetid("ai.onnx.ml", 2)]
        onnx.save(helper.make_model(graph, ir_version=8, opset_imports=opsets), str(path))


def features(graph: Graph, catalogue: Catalogue, scorer: str) -> str:
    """The columns of Catalogue.features."""
    facts, taste = graph.rows(catalogue.facts)
    mean = graph.mean(taste)
    unusual = graph.op("Sub", facts, mean)
    count = graph.likeness(np.ones((len(catalogue.facts), 1)))
    columns = [graph.likeness(catalogue.factors[:, :DOT_FACTORS]), count, facts, unusual]
    if scorer == "large":
        columns += [graph.likeness(catalogue.factors * np.sqrt(np.maximum(catalogue.shrinkage, 0)))]
        columns += [graph.likeness(catalogue.factors[:, :MORE_FACTORS])]
        genres, liked = graph.rows(catalogue.genres)
        off = graph.op("Sub", taste, mean)
        spread = graph.op("Sqrt", graph.mean(graph.op("Mul", off, off)))
        spread = graph.op("Add", spread, graph.constant(np.array(1e-3, np.float32)))
        columns += [graph.dot(genres, graph.mean(liked)), graph.op("Div", unusual, spread)]
    return graph.op("Concat", *columns, axis=1)


def forest(graph: Graph, booster: xgboost.Booster, rows: str) -> str:
    lists: dict[str, list[object]] = defaultdict(list)

    def add(prefix: str, **fields: object) -> None:
        for name, value in fields.items():
            lists[f"{prefix}_{name}"].append(value)

    trees = json.loads(booster.save_raw("json"))["learner"]["gradient_booster"]["model"]["trees"]
    for number, tree in enumerate(trees):
        keys = "left_children", "right_children", "split_indices", "split_conditions"
        # A leaf keeps its weight in place of a condition.
        for node, (left, right, feature, value) in enumerate(zip(*(tree[key] for key in keys))):
            add("nodes", treeids=number, nodeids=node, featureids=feature, values=float(value))
            add("nodes", modes="LEAF" if left < 0 else "BRANCH_LT")
            add("nodes", truenodeids=max(left, 0), falsenodeids=max(right, 0))
            if left < 0:
                add("target", treeids=number, nodeids=node, ids=0, weights=float(value))
    margin = graph.op("TreeEnsembleRegressor", rows, domain="ai.onnx.ml", n_targets=1, **lists)
    return graph.op("Sigmoid", margin)


def export(model: Model, scorers: Collection[str], products: Collection[str], folder: Path) -> None:
    folder.mkdir()
    manifest = [f"[products.{product}]\nanswer_items = {ANSWER_ITEMS}" for product in products]
    for scorer in scorers:
        graph = Graph()
        if scorer == "dot":
            score = graph.likeness(model.catalogue.factors[:, :DOT_FACTORS])
        else:
            score = forest(graph, model.trees[scorer], features(graph, model.catalogue, scorer))
        graph.save(score, folder / f"{scorer}.onnx")
        for product in products:
            manifest += [f"[products.{product}.scorers.{scorer}]"]
            manifest += [f'file = "{scorer}.onnx"', 'inputs.movie = "$id"', "listwise = false"]
            manifest += ['dims = { movie = ["items"], seen = ["batch", "length"], output = ["items", 1] }']
    (folder / "models.toml").write_text("\n".join(manifest) + "\n")
