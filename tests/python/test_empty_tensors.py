"""Whatever a host computes on an empty tensor is what ONNX's reference computes."""

import os
import re
import subprocess
import warnings
from pathlib import Path

import numpy as np
import onnx
import pytest
from onnx.reference import ReferenceEvaluator
from onnx.reference.op_run import OpRun

from empty_cases import CASES, Case

ROOT = Path(__file__).resolve().parents[2]
RUNNER = Path(os.environ.get("TARIFF_BIN_DIR", ROOT / "build/bin")).parent / "tests/bin/run-onnx"
SEEDS = int(os.environ.get("TARIFF_SEEDS", 60))
# In the order of models::Element.
TYPES = [np.dtype(it) for it in "f4 f8 f2 i1 i2 i4 i8 u1 u2 u4 u8 ? O".split()]
NEVER_SERVED = {"ArgMax", "GRU", "Hardmax", "LSTM", "OneHot", "RNN"}

pytestmark = pytest.mark.skipif(not RUNNER.exists() and not os.environ.get("CI"), reason="needs `make onnx`")


# The reference's versions of these lose an empty result's shape, or fail where the specification does not.
class Gather(OpRun):
    def _run(self, data, indices, axis):
        return (np.take(data, indices, axis),)


class GatherElements(OpRun):
    def _run(self, data, indices, axis):
        return (np.take_along_axis(data, indices, axis),)


class Flatten(OpRun):
    def _run(self, data, axis):
        return (data.reshape(np.prod(data.shape[:axis], dtype=int), np.prod(data.shape[axis:], dtype=int)),)


class Squeeze(OpRun):
    def _run(self, data, axes=None):
        return (data.squeeze(None if axes is None else tuple(axes)),)


class Mean(OpRun):
    def _run(self, *terms):
        return (sum(terms) / len(terms),)


class DynamicQuantizeLinear(OpRun):
    def _run(self, empty):
        return empty.astype(np.uint8), np.float32(1), np.uint8(0)


class Concat(OpRun):
    """Like PyTorch, the runtime skips a part that adds nothing, whatever its shape."""

    def _run(self, *parts, axis):
        if not any(it.size for it in parts) and len({tuple(np.delete(it.shape, axis)) for it in parts}) > 1:
            raise Unspecified
        return (np.concatenate([it for it in parts if it.shape[axis]] or parts, axis),)


class ConcatFromSequence(OpRun):
    def _run(self, parts, axis, new_axis):
        return Concat._run(self, *[np.expand_dims(it, axis) if new_axis else it for it in parts], axis=axis)


class Unspecified(Exception):
    pass


class Host:
    def __init__(self, file):
        self._file = file
        # Fresh memory then holds huge numbers, which show in a result that is left unset.
        self._process = subprocess.Popen([RUNNER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                         env={"MALLOC_PERTURB_": "128", "TMPDIR": Path(file).parent})

    def run(self, model, inputs):
        """The model's output, or the text of an error."""
        def encode(value):
            values = ",".join(value.ravel()) if value.dtype == object else value.tobytes().hex()
            return f"{TYPES.index(value.dtype)}:{','.join(map(str, value.shape))}:{values}"

        onnx.save(model, self._file)
        tensors = [f"{name}={encode(value)}" for name, value in inputs.items()]
        print(self._file, model.graph.output[0].name, *tensors, file=self._process.stdin, flush=True)
        outcome, _, rest = self._process.stdout.readline().strip().partition(" ")
        assert outcome, "the host has crashed"
        if outcome == "error":
            return rest
        kind, shape, values = rest.split(":")
        sizes = [int(it) for it in shape.split(",") if it]
        return np.frombuffer(bytes.fromhex(values), TYPES[int(kind)]).reshape(sizes)

    def close(self):
        self._process.communicate()


@pytest.fixture
def host(tmp_path):
    started = Host(tmp_path / "model.onnx")
    yield started
    started.close()


def reference(model, inputs):
    mended = [Gather, GatherElements, Flatten, Squeeze, Mean, DynamicQuantizeLinear, Concat,
              ConcatFromSequence]
    with warnings.catch_warnings(action="ignore"):
        return np.asarray(ReferenceEvaluator(model, new_ops=mended).run(None, inputs)[0])


@pytest.mark.parametrize("name", CASES)
def test_an_operator_is_right_or_fails(host, name):
    served = 0
    for seed in range(SEEDS):
        case = Case(np.random.default_rng(seed))
        model = case.model(CASES[name](case, name))
        if all(it.size for it in case.inputs.values()) and name not in ("ConstantOfShape", "Expand", "Tile"):
            continue
        result = host.run(model, case.inputs)
        if isinstance(result, str):
            continue
        served += 1
        try:
            expected = reference(model, case.inputs)
        except Unspecified:
            assert result.size == 0, seed
            continue
        assert result.shape == expected.shape, seed
        assert np.allclose(result, expected, rtol=1e-3, atol=1e-3, equal_nan=True), seed
    assert bool(served) != (name in NEVER_SERVED)


@pytest.mark.parametrize("operator, inputs, attributes", [
    ("ReduceSum", [(2, 0, 3), [-2]], {}), ("ReduceL2", [(0, 3), [-1]], {"keepdims": 0}),
    ("ReduceMax", [(3, 0), [-1]], {}), ("MatMul", [(2, 3, 0), (0,)], {}),
    ("MatMul", [(1, 3, 2), (2, 2, 0)], {}),
    ("Einsum", [(3, 0), (0, 2)], {"equation": "nh,hd->nd"}), ("Unique", [(2, 0)], {"axis": 1})])
def test_what_a_kernel_gets_wrong_is_served_all_the_same(host, operator, inputs, attributes):
    case = Case(np.random.default_rng(0))
    case.since(18)
    names = [case.input(it) if isinstance(it, tuple) else case.constant(it) for it in inputs]
    model = case.model(case.add(operator, *names, **attributes))
    np.testing.assert_array_equal(host.run(model, case.inputs), reference(model, case.inputs), strict=True)


def test_a_transposed_history_times_its_weights_is_right(host):
    case = Case(np.random.default_rng(0))
    model = case.model(case.add("MatMul", case.add("Transpose", case.input([4, 3])), case.input([4])))
    np.testing.assert_allclose(host.run(model, case.inputs), reference(model, case.inputs), rtol=1e-5)


@pytest.mark.parametrize("opset", [11, 18])
def test_a_list_that_is_too_short_to_reflect_fails(host, opset):
    case = Case(np.random.default_rng(0))
    case.opset = opset
    model = case.model(case.add("Pad", name := case.input([3]), case.constant([2, 0]), mode="reflect"))
    np.testing.assert_array_equal(host.run(model, case.inputs), reference(model, case.inputs))
    assert "reflects more than a list has" in host.run(model, {name: case.values([2])})


def test_a_reshape_that_fails_on_an_empty_tensor_says_so(host):
    case = Case(np.random.default_rng(0))
    model = case.model(case.add("Reshape", case.input([0, 4]), case.constant([0, -1, 2])))
    assert "valid, but unsupported" in host.run(model, case.inputs)


@pytest.mark.parametrize("opset", [13, 17, 20])
def test_guards_leave_a_resize_the_length_of_its_sizes(host, opset):
    case = Case(np.random.default_rng(0))
    case.opset = opset
    data = case.input([2, 3])
    rows = case.add("Slice", case.add("Shape", data), case.constant([0]), case.constant([1]))
    model = case.model(case.add("Resize", data, "", "", case.add("Concat", rows, case.constant([6]), axis=0)))
    np.testing.assert_array_equal(host.run(model, case.inputs), case.inputs[data].repeat(2, 1))
    assert "Resize takes no empty list" in host.run(model, {data: case.values([0, 3])})


@pytest.mark.parametrize("opset, operator, attributes, expected", [
    (1, "Transpose", {}, [[1], [2], [3]]), (1, "Reshape", {"shape": [-1]}, [1, 2, 3]),
    (6, "ReduceMax", {"axes": [1]}, [[3]]),
    *[(it, "Pad", {"mode": "reflect", "pads": [0, 1, 0, 0]}, [[2, 1, 2, 3]]) for it in (2, 7, 8)]])
def test_guards_fit_an_early_operator_set(host, opset, operator, attributes, expected):
    case = Case(np.random.default_rng(0))
    case.opset = opset
    scaled = case.add("Scaler", case.feed(np.float32([[2, 4, 6]])), domain="ai.onnx.ml", scale=[.5],
                      offset=[0.])
    model = case.model(case.add(operator, scaled, **attributes))
    np.testing.assert_array_equal(host.run(model, case.inputs), np.float32(expected), strict=True)


def test_a_model_loads_whose_folded_constants_outgrow_one_file(host):
    case = Case(np.random.default_rng(0))
    table = case.add("Expand", case.constant([1, 2], np.float32), case.constant([2**28 + 1, 2]))
    model = case.model(case.add("Gather", table, case.feed([2**28])))
    np.testing.assert_array_equal(host.run(model, case.inputs), [[1, 2]])


def test_each_operator_that_gets_empty_tensors_has_cases():
    source = (ROOT / "src/tariff/models/onnx/operators.cc").read_text()
    lists = re.findall(r"k(?:Elementwise|RightAndFull|OnlyRight|Products|Reductions) =([^;]*);", source)
    assert len(lists) == 5
    within_other_cases = {"DequantizeLinear", "DynamicQuantizeLinear", "SequenceConstruct", "SequenceInsert"}
    assert set(re.findall(r"\w+", "".join(lists))) - set(CASES) == within_other_cases
