"""ONNX files behind `tariff-host --models`: the manual's page, models as people export them, and reloads."""

import os
import platform
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import grpc
import numpy as np
import pytest
from pytest import approx

from harness import BIN, ROOT, loopback_address, wait_for
from known_bug import known_bug, promise
from model_fleet import ONE_SCORER, TWO_SCORERS, api  # noqa: F401
from onnx_fleet import FIRST, LOADED, declare, dims, models, refusal_of, serve, shop, switch  # noqa: F401
from onnx_models import WEIGHTS, T

SECOND = '[scorers.second]\nfile = "second.onnx"\n'
IDS, X = [7, 8, 9], [1.0, 0.0, 3.0, 1.0, 2.0, 5.0]
LINEAR = {7: 2, 8: 5, 9: -1}


def test_the_manual_leads_from_a_file_to_an_answer(tmp_path):
    page = (ROOT / "docs/models.md").read_text()
    build, *steps = re.findall(r"```sh\n(.*?)```", page, re.S)
    assert build.startswith("make onnx\n")
    script = "".join(steps).replace("/tmp/shop", str(tmp_path)).replace("127.0.0.1", loopback_address())
    environment = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}"}
    with subprocess.Popen(["bash", "-e", "-c", script], cwd=ROOT, env=environment, text=True,
                          stdout=subprocess.PIPE, start_new_session=True) as shell:
        try:
            output = shell.communicate(timeout=120)[0]
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGTERM)
    assert shell.returncode == 0
    # The last digit of a score depends on the processor.
    shown, = re.findall(r"```text\n(.*?)```", page, re.S)
    assert re.search(re.sub(r"(0\.\d{4})\d*", r"\1\\d*", shown), output), output
    assert re.search(r"Items +103 102 101\nScores.*\nDepth +careful", output), output


@pytest.mark.parametrize("options", [
    {}, {"rows": 1}, {"rows": 2}, {"rows": 64}, {"width": None}, {"weights": WEIGHTS[:, 0]},
    {"kind": T.DOUBLE}, {"kind": T.FLOAT16}, {"kind": T.INT64}, {"kind": T.INT32},
], ids=str)
def test_any_batch_dimension_type_and_form_of_output_gives_the_same_scores(switch, options):
    model = models.linear(**options)
    keys = dims(model, x=["n", "width"], output=["n"] + [1] * (options.get("weights", WEIGHTS).ndim - 1))
    keys += "sample.x = [1, 2]\nlistwise = false"
    fleet = switch(model, keys if {"rows", "width"} & set(options) else "")
    assert fleet.scores(IDS, x=X) == fleet.scores(IDS, x=list(map(int, X))) == LINEAR


@pytest.mark.parametrize("classes", [(0, 1), (1, 0)])
@pytest.mark.parametrize("as_maps", [False, True])
def test_a_classifier_scores_by_its_second_class(switch, as_maps, classes):
    expected = {item: 1 / (1 + np.exp(-score)) for item, score in LINEAR.items()}
    assert switch(models.classifier(as_maps, classes)).scores(IDS, x=X) == approx(expected, abs=1e-5)


def test_a_column_picks_one_of_several_heads(switch):
    heads = models.linear(weights=np.array([[0, 0, 2], [0, 1, -1]]))
    assert switch(heads, "column = 2").scores(IDS, x=X) == LINEAR


def test_an_input_for_the_whole_list_comes_from_the_context(declare):
    fleet = declare(models.two_towers())
    assert fleet.scores(IDS, {"user": [2.0, -1.0]}, x=X) == LINEAR
    assert "'user' must be context" in fleet.error([1], x=[1, 2], user=[1, 2])


def test_strings_reach_a_model(switch):
    fleet = switch(models.colours())
    assert fleet.scores(IDS, colour=["red", "", "blue"]) == {7: 1, 8: 0, 9: 2}
    assert fleet.scores([7], colour=["red\0dish"]) == {7: 0}


@pytest.mark.parametrize("kind, most", [
    (T.INT32, 2**31 - 1), (T.INT64, 2**63 - 1), (T.UINT64, 2**64 - 1), (T.DOUBLE, 2**53), (T.FLOAT, 2**24),
])
def test_ids_arrive_exactly_or_are_an_error_and_scores_keep_their_order(switch, kind, most):
    fleet = switch(models.echo(kind), 'inputs.x = "$id"')
    assert fleet.rank([most - 2, most, most - 1]).items == [most, most - 1, most - 2]
    if kind != T.UINT64:
        assert f"holds {2**64 - 2}" in fleet.error([2**64 - 2])


@pytest.mark.parametrize("kind, value", [(T.UINT64, -1), (T.FLOAT16, 70_000), (T.FLOAT16, 70_000.0)])
def test_a_number_outside_its_inputs_range_is_an_error(switch, kind, value):
    assert f"holds {value:.0f}" in switch(models.echo(kind)).error([7], x=[value])


@pytest.mark.parametrize("kind, most", [(T.DOUBLE, 2**53), (T.FLOAT, 2**24), (T.FLOAT16, 2**11)])
def test_a_whole_number_never_rounds_and_a_real_one_may(switch, kind, most):
    fleet = switch(models.echo(kind))
    assert fleet.scores([7], x=[-most]) == fleet.scores([7], x=[-most - 0.5]) == {7: -most}
    assert re.search(f"holds {most + 1}.*`doubles`", fleet.error([7], x=[most + 1]))
    assert f"holds {-most - 1}" in fleet.error([7], {"x": [-most - 1]})


@pytest.mark.parametrize("operator, score", [("Div", 3), ("Mod", 1)])
@pytest.mark.parametrize("kind, divisor", [(T.INT64, "n"), (T.INT32, "n"), (T.INT64, 1)])
def test_a_division_by_zero_is_its_requests_error(declare, operator, score, kind, divisor):
    fleet = declare(models.quotient(operator, kind, divisor), "sample.by = 1")
    if platform.machine() == "x86_64":
        for ids in ([7], IDS):
            assert "by zero" in fleet.error(ids, {"x": [7], "by": [0]})
    assert fleet.scores([7], {"x": [7], "by": [2]}) == {7: score}


@pytest.mark.parametrize("items, user, scores, reshaped, history", [
    (["b", "n", 2], [1, 1], ["b", "n"], [1, -1], 1),
    (["b", "n", 2], [1, 1], ["n"], [-1], 1),
    (["b", "n", 2], ["b", 2], ["rows", 1], [-1, 1], 2),
    ([1, "n", 2], [1, 1], None, [-1], 1),
    (["n", 2], [1, 4], [1, "n"], [1, -1], 4),
    ([1, 3, 2], [1, 3], [1, 3], [1, -1], 3),
    ([1, "n", 2], [1, "h"], [1, "n"], [1, -1], 1),
    ([1, "n", 2], [1, "h"], [1, "n"], [1, -1], 5),
    (["n", 2], ["h"], ["n"], [-1], 1),
    (["n", 2], [1, "h"], ["n"], [-1], 0),
    ([1, "n", 2], [3], [1, "n"], [1, -1], 3),
    (["b", "n", 2], [2, 2], ["b", "n"], [1, -1], 4),
    ([1, "n", 2], ["h"], [1, "n"], [1, -1], 5),
], ids=str)
def test_a_list_and_its_context_fill_inputs_of_any_layout(declare, items, user, scores, reshaped, history):
    fixed = {"x": [1, "n", 2], "output": [1, "n"]} if items[1] == 3 else {}
    model = models.above_the_mean(items, user, scores, reshaped)
    keys = "listwise = true" + "\nzero_padding = true" * bool(fixed)
    fleet = declare(model, keys, **(fixed if scores else {"output": ["n"]}))
    expected = {item: score - 2 + history for item, score in LINEAR.items()}
    assert fleet.scores(IDS, {"user": [1.0] * history}, x=X) == expected


@pytest.mark.parametrize("axes", [["list", "item"], ["item", "list"]], ids=str)
def test_a_lists_items_may_come_before_or_after_its_batch(declare, axes):
    fleet = declare(models.product_with_the_mean(axes), 'inputs.x = "$id"\nlistwise = true')
    assert fleet.scores(IDS) == {7: 56, 8: 64, 9: 72}


@pytest.mark.parametrize("keys", ["listwise = false", "listwise = true"])
def test_a_history_and_its_weights_share_a_length_of_their_own(declare, keys):
    nodes = [models.node("Mul", ["seen", "weight"], ["each"]),
             models.node("ReduceSum", ["each", "one"], ["sum"]), models.node("Add", ["x", "sum"], ["y"])]
    inputs = [(name, T.FLOAT, ["b", length]) for name, length in (("x", "n"), ("seen", "h"), ("weight", "h"))]
    fleet = declare(models.model(nodes, inputs, [("y", T.FLOAT, ["b", "n"])], one=[1]), keys)
    for length in (1, 5):
        context = {"seen": [2] * length, "weight": [0.5] * length}
        assert fleet.scores(IDS, context, x=IDS) == {item: item + length for item in IDS}


@pytest.mark.parametrize("items, length, keys",
                         [("n", "h", ""), (None, None, ""), ("n", "h", "batch_items = 2\nlistwise = false")])
def test_a_history_is_not_repeated_though_made_up_ids_are_only_padding(declare, items, length, keys):
    nodes = [models.node("Gather", ["table", "seen"], ["each"]), models.node("ReduceSum", ["each"], ["sum"]),
             models.node("Add", ["x", "sum"], ["y"])]
    ports = [("x", T.FLOAT, [items]), ("seen", T.INT64, [length])], [("y", T.FLOAT, [items])]
    fleet = declare(models.model(nodes, *ports, table=np.array([0, 0, 1], np.float32)), keys,
                    x=["n"], seen=["h"], output=["n"])
    for count in (1, 5):
        assert fleet.scores(IDS, {"seen": [2] * count}, x=IDS) == {item: item + count for item in IDS}


@pytest.mark.parametrize("users, keys", [("n", ""), ("u", ""), ("n", "sample.user = [0, 0]")])
def test_a_context_is_repeated_for_a_model_whose_rows_are_independent(declare, users, keys):
    nodes = [models.node("Gemm", ["x", "user"], ["all"], transB=1), models.node("EyeLike", ["all"], ["eye"]),
             models.node("Mul", ["all", "eye"], ["own"]), models.node("ReduceSum", ["own", "one"], ["y"])]
    inputs = [("user", T.FLOAT, [users, 2]), ("x", T.FLOAT, ["n", 2])]
    fleet = declare(models.model(nodes, inputs, [("y", T.FLOAT, ["n", 1])], one=[1]), keys, user=["n", 2])
    assert fleet.scores(IDS, {"user": [2.0, -1.0]}, x=X) == LINEAR


def test_a_model_whose_items_come_first_gets_whole_lists_though_it_has_a_sample(declare):
    fleet = declare(models.product_with_the_mean(["item", "list"]), "sample.x = 1\nlistwise = true")
    assert fleet.scores(IDS, x=IDS) == {7: 56, 8: 64, 9: 72}


@pytest.mark.parametrize("axes", [["list", "item"], ["item", "list"]], ids=str)
@pytest.mark.parametrize("flat", [False, True])
def test_lists_are_whole_though_only_some_values_show_their_effect(declare, axes, flat):
    """An item gains the user's number, and whatever its list's items have above 5."""
    nodes = [models.node("Sub", ["x", "five"], ["less"]), models.node("Relu", ["less"], ["above"]),
             models.node("ReduceSum", ["above", "axis"], ["sum"]),
             models.node("Sum", ["x", "sum", "user"], ["all"]),
             models.node("Reshape", ["all", "shape"], ["y"])]
    inputs = [("x", T.FLOAT, axes), ("user", T.FLOAT, [1 if it == "item" else it for it in axes])]
    model = models.model(nodes, inputs, [("y", T.FLOAT, ["rows"] if flat else axes)], five=np.float32(5),
                         axis=[axes.index("item")], shape=[-1] if flat else [0, 0])
    fleet = declare(model, "listwise = true")
    for _ in range(2):
        assert fleet.scores(IDS, {"user": [10]}, x=[1, 2, 3]) == {7: 11, 8: 12, 9: 13}
        assert fleet.scores([7], {"user": [10]}, x=[7]) == {7: 19}
        assert fleet.scores(IDS, {"user": [10]}, x=[1, 2, 9]) == {7: 15, 8: 16, 9: 23}


def test_a_history_is_not_repeated_to_try_the_other_layout(declare):
    """The model counts on one list a run, and made-up ids add nothing."""
    nodes = [models.node("Sub", ["seen", "five"], ["less"]), models.node("Relu", ["less"], ["above"]),
             models.node("ReduceSum", ["above"], ["sum"]), models.node("Add", ["x", "sum"], ["y"])]
    inputs = [("x", T.FLOAT, ["list", "item"]), ("seen", T.FLOAT, ["list", "length"])]
    model = models.model(nodes, inputs, [("y", T.FLOAT, ["list", "item"])], five=np.float32(5))
    fleet = declare(model, "listwise = true")
    assert fleet.scores(IDS, {"seen": [10, 10]}, x=IDS) == {7: 17, 8: 18, 9: 19}


def with_a_history(items, seen, effect=False, pooled=None):
    """An item gains twice the sum of `seen`, over all its axes or the `pooled` one. With an `effect`, it also
    gains its list's sum."""
    nodes = [models.node("Gather", ["table", "seen"], ["each"]),
             models.node("ReduceSum", ["each"] + ["pooled"] * (pooled is not None), ["sum"], keepdims=0),
             models.node("ReduceSum", ["x", "axis"], ["others"]),
             models.node("Sum", ["x", "sum"] + ["others"] * effect, ["y"])]
    ports = [("x", T.FLOAT, items), ("seen", T.INT64, seen)], [("y", T.FLOAT, items)]
    axes = {"axis": [items.index("n")], "pooled": [pooled or 0]}
    return models.model(nodes, *ports, table=np.float32([0, 2, 4]), **axes)


@pytest.mark.parametrize("items, seen, effect, pooled, keys", [
    (["b", "n"], ["b", "h"], False, None, "listwise = true"),
    (["b", "n"], ["b", "h"], False, None, "listwise = false"),
    (["b", "n"], ["h"], True, None, "listwise = true"),
    (["n"], ["b", "h"], False, None, ""),
    (["n", "b"], ["h", "b"], True, 0, "listwise = true"),
    (["n", "b"], ["h", "b"], False, 0, "listwise = true"),
    (["n", "b"], ["b", "h"], True, 1, "listwise = true"),
    (["n", "b"], ["b", 3], True, 1, "listwise = true"),
], ids=str)
def test_a_list_is_whole_and_its_history_comes_once_wherever_the_batch_is(
        declare, items, seen, effect, pooled, keys):
    fleet = declare(with_a_history(items, seen, effect, pooled), keys)
    for history in [[2, 2, 1]] + [[2], [2, 1]] * ("h" in seen):
        expected = {item: item + 2 * sum(history) + effect * sum(IDS) for item in IDS}
        assert fleet.scores(IDS, {"seen": history}, x=IDS) == expected


@pytest.mark.parametrize("items", [["n", 1], ["b", "h"]], ids=str)
def test_a_history_shares_its_batch_with_a_user(declare, items):
    """Some exports give all inputs the same names of dimensions."""
    nodes = [models.node("ReduceMax", ["seen"], ["most"], axes=[1]),
             models.node("Concat", ["user", "most"], ["tower"], axis=1),
             models.node("ReduceSum", ["tower"], ["sum"], keepdims=0),
             models.node("ReduceMax", ["x"], ["own"], axes=[1], keepdims=0),
             models.node("Add", ["own", "sum"], ["y"])]
    inputs = [("x", T.FLOAT, items), ("user", T.FLOAT, ["b", 1]), ("seen", T.FLOAT, ["b", "h"])]
    fleet = declare(models.model(nodes, inputs, [("y", T.FLOAT, items[:1])]), "listwise = true",
                    x=["n", "width"], output=["n"])
    assert fleet.scores(IDS, {"user": [10], "seen": [1, 2]}, x=IDS) == {7: 19, 8: 20, 9: 21}


@pytest.mark.parametrize("items, history", [(["b", "n"], ["b", "h"]), (["n"], ["h"])], ids=str)
def test_a_sample_may_hold_a_whole_history(declare, items, history):
    nodes = [models.node("ReduceSum", ["seen", "last"], ["sum"]), models.node("Add", ["x", "sum"], ["y"])]
    ports = [("x", T.FLOAT, items), ("seen", T.FLOAT, history)], [("y", T.FLOAT, items)]
    fleet = declare(models.model(nodes, *ports, last=[-1]), "listwise = true\nsample.seen = [1, 5, 0]")
    assert fleet.scores(IDS, {"seen": [4, 6]}, x=IDS) == {7: 17, 8: 18, 9: 19}


def test_a_listwise_model_may_fix_a_batch_that_comes_second(declare):
    model = models.above_the_mean(["n", 1, 2], [1], ["n", 1, 1], [-1, 1, 1])
    assert declare(model, "listwise = true").scores(IDS, {"user": [2.0]}, x=X) == LINEAR


def test_a_quantized_user_is_no_effect_of_the_list(declare):
    """With a sample, only the users of made-up rows differ."""
    nodes = [models.node("DynamicQuantizeLinear", ["user"], ["steps", "scale", "zero"]),
             models.node("DequantizeLinear", ["steps", "scale", "zero"], ["rounded"]),
             models.node("ReduceMean", ["x"], ["mean"], axes=[1]),
             models.node("Sum", ["x", "mean", "rounded"], ["y"])]
    ports = [("x", T.FLOAT, ["b", "n"]), ("user", T.FLOAT, ["b", 1])], [("y", T.FLOAT, ["b", "n"])]
    fleet = declare(models.model(nodes, *ports), "listwise = true\nsample.x = 0")
    assert fleet.scores(IDS, {"user": [255]}, x=IDS) == {7: 270, 8: 271, 9: 272}


def test_a_padded_history_is_not_repeated_to_try_the_other_layout(declare):
    """A copy for each item would pass the limit of a run."""
    nodes = [models.node("ReduceMax", ["seen"], ["most"], axes=[1]), models.node("Add", ["x", "most"], ["y"])]
    ports = [("x", T.FLOAT, ["b", "n"]), ("seen", T.FLOAT, ["b", 10_000])], [("y", T.FLOAT, ["b", "n"])]
    fleet = declare(models.model(nodes, *ports), "listwise = true")
    ids = list(range(4000))
    assert fleet.scores(ids, {"seen": [1] * 10_000}, answer_items=1, x=ids) == {3999: 4000}


@pytest.mark.parametrize("batch, keys",
                         [([1], "listwise = true\nzero_padding = true"), ([1], "listwise = false"),
                          ([], "listwise = false")], ids=str)
def test_a_fixed_list_may_have_a_history_of_any_length(declare, batch, keys):
    nodes = [models.node("ReduceSum", ["seen"], ["sum"]), models.node("Add", ["x", "sum"], ["y"])]
    ports = [("x", T.FLOAT, [*batch, 5]), ("seen", T.FLOAT, [*batch, "h"])], [("y", T.FLOAT, [*batch, 5])]
    fleet = declare(models.model(nodes, *ports), keys, x=[*batch, "n"], output=[*batch, "n"])
    for length in (1, 4, 5):
        assert fleet.scores(IDS, {"seen": [1] * length}, x=IDS) == {item: item + length for item in IDS}


def test_an_unnamed_history_that_a_model_reads_by_its_first_column_comes_whole(declare):
    nodes = [models.node("Gather", ["seen", "zero"], ["own"], axis=1),
             models.node("ReduceSum", ["own"], ["sum"]), models.node("ReduceSum", ["x", "zero"], ["others"]),
             models.node("Sum", ["x", "sum", "others"], ["y"])]
    ports = [("x", T.FLOAT, [None, None]), ("seen", T.FLOAT, [None, None])], [("y", T.FLOAT, [None, None])]
    fleet = declare(models.model(nodes, *ports, zero=[0]), "listwise = true",
                    x=["n", "b"], seen=["h", "b"], output=["n", "b"])
    assert fleet.scores(IDS, {"seen": [1, 2]}, x=IDS) == {7: 34, 8: 35, 9: 36}


def test_items_first_may_read_only_the_first_of_their_batch(declare):
    nodes = [models.node("Gather", ["x", "zero"], ["first"], axis=1),
             models.node("Add", ["x", "first"], ["y"])]
    ports = [("x", T.FLOAT, ["n", "b"])], [("y", T.FLOAT, ["n", "b"])]
    fleet = declare(models.model(nodes, *ports, zero=[0]), "listwise = true", x=["n", 1])
    assert fleet.scores(IDS, x=IDS) == {7: 14, 8: 16, 9: 18}


def test_two_towers_may_leave_the_users_batch_open(declare):
    nodes = [models.node("Transpose", ["x"], ["columns"]), models.node("MatMul", ["user", "columns"], ["y"])]
    ports = [("user", T.FLOAT, ["b", 2]), ("x", T.FLOAT, ["n", 2])], [("y", T.FLOAT, ["b", "n"])]
    assert declare(models.model(nodes, *ports)).scores(IDS, {"user": [2.0, -1.0]}, x=X) == LINEAR


def serve_rejecting_zeros(fleet, nodes, inputs, keys="", named=True):
    """The nodes make `own`, which a whole division of `x` by itself leaves as it is."""
    nodes += [models.node("Div", ["x", "x"], ["ones"]), models.node("Mul", ["own", "ones"], ["all"]),
              models.node("Reshape", ["all", "shape"], ["y"])]

    def own(shape):
        return [it if named or isinstance(it, int) else None for it in shape]

    ports = [(name, T.INT64, own(shape)) for name, shape in inputs.items()], [("y", T.INT64, own(["n"]))]
    model = models.model(nodes, *ports, shape=[-1], one=[1])
    keys = dims(model, **inputs, output=["n"]) + keys
    assert "state a sample" in refusal_of(fleet, model, keys)
    serve(fleet, model, keys + "\nsample.x = 1")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="only there is a division by zero an error")
class TestAModelThatTakesNoMadeUpItems:
    @pytest.mark.parametrize("keys", ["listwise = true", ""])
    def test_gets_whole_lists(self, shop, keys):
        nodes = [models.node("ReduceSum", ["x", "one"], ["sum"]), models.node("Add", ["x", "sum"], ["own"])]
        serve_rejecting_zeros(shop, nodes, {"x": ["b", "n"]}, keys)
        assert shop.scores(IDS, x=IDS) == {7: 31, 8: 32, 9: 33}

    def test_gets_its_history_once(self, shop):
        nodes = [models.node("ReduceSum", ["seen"], ["sum"]), models.node("Add", ["x", "sum"], ["own"])]
        serve_rejecting_zeros(shop, nodes, {"x": ["n", "width"], "seen": ["h"]})
        assert shop.scores(IDS, {"seen": [10]}, x=IDS) == {7: 17, 8: 18, 9: 19}

    def test_gets_an_unnamed_history_once(self, shop):
        nodes = [models.node("ReduceSum", ["seen"], ["sum"]), models.node("Add", ["x", "sum"], ["own"])]
        serve_rejecting_zeros(shop, nodes, {"x": ["n", "width"], "seen": ["h"]}, named=False)
        assert shop.scores(IDS, {"seen": [10]}, x=IDS) == {7: 17, 8: 18, 9: 19}
        assert shop.scores(IDS, {"seen": [10, 10]}, x=IDS) == {7: 27, 8: 28, 9: 29}

    def test_gets_a_named_user_once_that_it_cannot_take_repeated(self, shop):
        nodes = [models.node("Reshape", ["user", "shape"], ["row"]),
                 models.node("Add", ["x", "row"], ["own"])]
        serve_rejecting_zeros(shop, nodes, {"x": ["n", "width"], "user": ["b", 1]})
        assert shop.scores(IDS, {"user": [10]}, x=IDS) == {7: 17, 8: 18, 9: 19}

    @pytest.mark.parametrize("seen", [[1, 2], [1, 2, 1], [1, 2, 1, 1, 1]], ids=len)
    def test_gets_a_user_once_beside_its_history(self, shop, seen):
        nodes = [models.node("ReduceMax", ["seen"], ["most"], axes=[1]),
                 models.node("Concat", ["user", "most"], ["tower"], axis=1),
                 models.node("ReduceSum", ["tower"], ["sum"]), models.node("Add", ["x", "sum"], ["own"])]
        inputs = {"x": ["n", "width"], "user": ["b", 1], "seen": ["b", "h"]}
        serve_rejecting_zeros(shop, nodes, inputs)
        assert shop.scores(IDS, {"user": [10], "seen": seen}, x=IDS) == {7: 19, 8: 20, 9: 21}

    def test_may_limit_the_length_of_its_history(self, shop):
        nodes = [models.node("Constant", [], ["positions"], value_ints=[0] * 8),
                 models.node("Shape", ["seen"], ["sizes"]),
                 models.node("Gather", ["sizes", "one"], ["length"]),
                 models.node("Gather", ["positions", "length"], ["position"]),
                 models.node("Add", ["seen", "position"], ["placed"]),
                 models.node("ReduceMax", ["placed"], ["most"], axes=[1]),
                 models.node("ReduceSum", ["most"], ["sum"]), models.node("Add", ["x", "sum"], ["own"])]
        serve_rejecting_zeros(shop, nodes, {"x": ["n"], "seen": ["b", "h"]})
        assert shop.scores(IDS, {"seen": [1, 2, 3, 10]}, x=IDS) == {7: 17, 8: 18, 9: 19}

    @pytest.mark.parametrize("top", [2, 5, 20])
    def test_may_take_no_short_list(self, shop, top):
        nodes = [models.node("Constant", [], ["top"], value_ints=[top]),
                 models.node("TopK", ["x", "top"], ["best", "where"], axis=0),
                 models.node("ReduceMax", ["best"], ["most"]),
                 models.node("ReduceSum", ["seen", "one"], ["sum"], keepdims=0),
                 models.node("Add", ["sum", "most"], ["gain"]), models.node("Add", ["x", "gain"], ["own"])]
        serve_rejecting_zeros(shop, nodes, {"x": ["n"], "seen": ["b", "h"]}, "listwise = true", named=False)
        ids = list(range(1, 31))
        assert shop.scores(ids, {"seen": [4, 6]}, answer_items=1, x=ids) == {30: 70}

    @pytest.mark.parametrize("named", [False, True])
    def test_gets_a_context_for_each_row_that_needs_one(self, shop, named):
        nodes = [models.node("Concat", ["x", "user"], ["both"], axis=1),
                 models.node("ReduceSum", ["both", "one"], ["rows"]),
                 models.node("ReduceSum", ["seen"], ["sum"]), models.node("Add", ["rows", "sum"], ["own"])]
        inputs = {"x": ["n", 1], "user": ["n", 2], "seen": ["h"]}
        serve_rejecting_zeros(shop, nodes, inputs, "listwise = false", named)
        assert shop.scores(IDS, {"user": [1, 2], "seen": [10]}, x=IDS) == {7: 20, 8: 21, 9: 22}


def with_ten_positions():
    nodes = [models.node("Shape", ["x"], ["shape"]), models.node("Gather", ["shape", "one"], ["length"]),
             models.node("Slice", ["table", "zero", "length"], ["places"]),
             models.node("Add", ["x", "places"], ["y"])]
    ports = [("x", T.FLOAT, ["b", "n", 3])], [("y", T.FLOAT, ["b", "n", 3])]
    return models.model(nodes, *ports, table=np.ones((10, 3), np.float32), zero=[0], one=[1])


def plus_the_mean(batch, *columns):
    """With a sample, made-up items are all alike, and show no effect of the list."""
    nodes = [models.node("ReduceMean", ["x"], ["mean"], axes=[1]),
             models.node("Sum", ["x", "mean", "user"], ["y"])]
    shape = [batch, "n", *columns]
    inputs = [("x", T.FLOAT, shape), ("user", T.FLOAT, [batch, 1, *columns])]
    return models.model(nodes, inputs, [("y", T.FLOAT, shape)])


@pytest.mark.parametrize("batch, keys", [("b", "listwise = true"), (1, "")])
def test_a_model_of_lists_gets_them_whole_though_it_has_a_sample(declare, batch, keys):
    fleet = declare(plus_the_mean(batch), f"sample.x = 1\n{keys}")
    assert fleet.scores(IDS, {"user": [0]}, x=IDS) == {7: 15, 8: 16, 9: 17}


def test_an_undeclared_model_with_a_batch_of_one_and_flat_scores_gets_whole_lists(declare):
    fleet = declare(models.above_the_mean([1, "n", 2], [1, 1], ["n"], [-1]), "sample.x = [1, 1]")
    assert fleet.scores(IDS, {"user": [2.0]}, x=X) == LINEAR


@pytest.mark.parametrize("operator, gates", [("GRU", 3), ("RNN", 1), ("LSTM", 4)])
def test_an_empty_history_ends_no_host(shop, operator, gates):
    nodes = [models.node("Transpose", ["user"], ["steps"], perm=[1, 0, 2]),
             models.node(operator, ["steps", "w", "w"], ["all", "last"], hidden_size=2),
             models.node("Reshape", ["last", "column"], ["taste"]),
             models.node("MatMul", ["x", "taste"], ["y"])]
    ports = [("x", T.FLOAT, ["n", 2]), ("user", T.FLOAT, [1, "h", 2])], [("y", T.FLOAT, ["n", 1])]
    model = models.model(nodes, *ports, w=np.ones((1, 2 * gates, 2), np.float32), column=[2, 1])
    host = serve(shop, model, dims(model))
    usual = shop.scores(IDS, {"user": [1.0, 2.0]}, x=X)
    # Which operators take one depends on the version of ONNX Runtime.
    try:
        assert shop.scores(IDS, {"user": []}, x=X) == dict.fromkeys(IDS, 0)
    except grpc.RpcError as error:
        assert re.search("valid, but unsupported.* from user", error.details())
    assert host.poll() is None
    assert shop.scores(IDS, {"user": [1.0, 2.0]}, x=X) == usual


@pytest.mark.parametrize("operator, gates, steps", [
    ("GRU", 3, [-1, 1, 1]), ("RNN", 1, [-1, 1, 1]), ("LSTM", 4, [1, -1, 1]), ("LRN", 1, [1, 1, -1, 1])])
def test_a_list_that_a_model_empties_itself_is_its_requests_error(declare, operator, gates, steps):
    fragile = models.node(operator, ["steps", "w", "w"], ["all", "last"], hidden_size=1)
    if operator == "LRN":
        fragile = models.node(operator, ["steps"], ["last"], size=1)
    nodes = [models.node("Cast", ["user"], ["real"], to=T.BOOL),
             models.node("Compress", ["user", "real"], ["kept"]),
             models.node("Reshape", ["kept", "shape"], ["steps"]), fragile,
             models.node("ReduceSum", ["last"], ["taste"], keepdims=0),
             models.node("Sign", ["taste"], ["sign"]), models.node("Add", ["x", "sign"], ["y"])]
    ports = [("x", T.FLOAT, ["n"]), ("user", T.FLOAT, [2])], [("y", T.FLOAT, ["n"])]
    fleet = declare(models.model(nodes, *ports, w=np.ones((1, gates, 1), np.float32), shape=steps))
    error = fleet.error(IDS, {"user": [0, 0]}, x=IDS)
    assert re.search(f"valid, but unsupported.*{operator} takes no empty list", error)
    assert fleet.scores(IDS, {"user": [1, 0]}, x=IDS) == {7: 8, 8: 9, 9: 10}


def with_an_empty_history(declare, operator):
    """The response of a model that adds up what the operator makes of `seen`."""
    nodes = [operator, models.node("ReduceSum", ["made"], ["sum"], keepdims=0),
             models.node("ReduceSum", ["x", "one"], ["own"]), models.node("Add", ["own", "sum"], ["y"])]
    ports = [("x", T.FLOAT, ["n", 2]), ("seen", T.FLOAT, ["h", 2])], [("y", T.FLOAT, ["n", 1])]
    fleet = declare(models.model(nodes, *ports, one=[1]), "listwise = true")
    assert fleet.scores([7], {"seen": [0, 0]}, x=[1, 2]) == {7: 3}
    try:
        return fleet.scores([7], {"seen": []}, x=[1, 2])
    except grpc.RpcError as error:
        assert "an empty list is valid, but unsupported by this model" in error.details()


def test_an_empty_history_passes_a_unique_of_rows(declare):
    assert with_an_empty_history(declare, models.node("Unique", ["seen"], ["made"], axis=0)) == {7: 3}


def test_an_empty_history_passes_an_einsum(declare):
    einsum = models.node("Einsum", ["x", "seen"], ["made"], equation="nd,hd->nh")
    assert with_an_empty_history(declare, einsum) == {7: 3}


def test_a_history_of_only_padding_is_pooled_along_a_negative_axis(declare):
    nodes = [models.node("Cast", ["user"], ["real"], to=T.BOOL),
             models.node("Compress", ["user", "real"], ["kept"]),
             models.node("ReduceSum", ["kept", "last"], ["sum"]),
             models.node("Concat", ["ten", "sum"], ["both"], axis=0),
             models.node("MatMul", ["x", "both"], ["y"])]
    ports = [("x", T.FLOAT, ["n", 2]), ("user", T.FLOAT, [2])], [("y", T.FLOAT, ["n"])]
    fleet = declare(models.model(nodes, *ports, last=[-1], ten=np.float32([10])))
    assert fleet.scores([7], {"user": [2, 3]}, x=[1, 1]) == {7: 15}
    assert fleet.scores([7], {"user": [0, 0]}, x=[1, 1]) == {7: 10}


def test_a_file_that_fails_on_an_empty_history_leaves_those_to_the_earlier_one(shop):
    def plus(operator, *inputs):
        nodes = [models.node(operator, ["seen", *inputs], ["own"]), models.node("Add", ["x", "own"], ["y"])]
        ports = [("x", T.FLOAT, ["n"]), ("seen", T.FLOAT, ["h"])], [("y", T.FLOAT, ["n"])]
        return models.model(nodes, *ports, zero=[0])

    serve(shop, plus("ReduceSum"), dims(plus("ReduceSum")))
    models.save(plus("Gather", "zero"), shop.models / "first.onnx")
    shop.await_log(LOADED, 2)
    assert shop.scores([7], {"seen": [2, 3]}, x=[1]) == {7: 3}
    assert shop.scores([7], {"seen": []}, x=[1]) == {7: 1}


def test_a_subgraph_is_guarded_against_empty_lists_and_keeps_its_external_data(shop):
    branch = models.helper.make_graph([models.node("GatherND", ["kept", "zero"], ["head"])], "branch", [],
                                      [models.helper.make_tensor_value_info("head", T.FLOAT, None)])
    nodes = [models.node("Cast", ["user"], ["real"], to=T.BOOL),
             models.node("Compress", ["user", "real"], ["kept"]),
             models.node("Greater", ["flag", "zero"], ["which"]),
             models.node("If", ["which"], ["first"], then_branch=branch, else_branch=branch),
             models.node("Sum", ["x", "first", "ten"], ["y"])]
    inputs = [("x", T.FLOAT, ["n"]), ("user", T.FLOAT, [2]), ("flag", T.INT64, [1])]
    model = models.model(nodes, inputs, [("y", T.FLOAT, ["n"])], zero=[0], ten=np.float32([10]))
    serve(shop, model, dims(model), external=True)
    assert "GatherND takes no empty list" in shop.error(IDS, {"user": [0, 0], "flag": [1]}, x=IDS)
    assert shop.scores(IDS, {"user": [0, 2], "flag": [1]}, x=IDS) == {7: 19, 8: 20, 9: 21}


def test_a_sample_warms_up_a_model_that_rejects_made_up_values(switch):
    fleet = switch(models.one_hot(), 'sample.colour = "red"')
    assert fleet.scores([7, 8], colour=["blue", "red"]) == {7: 1, 8: 0}
    assert "Unknown Category" in fleet.error([7], colour=["green"])


def test_a_request_that_a_model_rejects_harms_none_that_share_its_run(declare):
    fleet = declare(models.table(100), 'inputs.item = "$id"\nlistwise = false')

    def ask(turn):
        if turn % 10 == 0:
            assert "out of data bounds" in fleet.error([4, 100], price=[0, 0])
        else:
            assert fleet.scores([4, 81], {"price": [turn]}) == {4: 2 + turn, 81: 9 + turn}

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(ask, range(400)))


@pytest.mark.parametrize("length", [None, 4000])
def test_a_listwise_model_sees_each_list_whole_and_alone(declare, length):
    shape = [1, "n"] if length else ["n"]
    keys = "listwise = true" + "\nzero_padding = true" * bool(length)
    fleet = declare(models.share_of_list(length), keys, x=shape, output=shape)

    def ask(items):
        assert list(fleet.scores(range(items), x=[1] * items).values()) == approx([1 / items] * 10)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(ask, range(10, 4000, 40)))


def test_bad_requests_get_their_causes(switch, declare):
    fleet = switch(models.linear(kind=T.INT32))
    assert "lacks the feature 'x'" in fleet.error(IDS, y=X)
    assert "'x' has 5 values for 3 ids" in fleet.error(IDS, x=X[:5])
    assert "takes 2 values an item, and gets 1" in fleet.error(IDS, x=X[:3])
    assert "holds 0.5" in fleet.error([1], x=[0.5, 1])
    assert "holds 4294967296" in fleet.error([1], x=[2**32, 1])
    assert "has strings" in fleet.error([1], x=["a", "b"])
    assert "the limit is 50000" in fleet.error(range(50_001))
    fleet = declare(models.linear(width=None), "sample.x = [1, 2]", x=["n", "width"])
    assert "repeated for each item" in fleet.error(range(1000), {"x": [1] * 40_000})


def test_padding_counts_against_the_limit_of_a_run(declare):
    nodes = [models.node("ReduceMax", ["x"], ["y"], axes=[1])]
    model = models.model(nodes, [("x", T.FLOAT, [1000, "width"])], [("y", T.FLOAT, [1000, 1])])
    fleet = declare(model, "listwise = false", x=["n", "width"], output=["n", 1])
    assert fleet.scores([7], x=[1, 3]) == {7: 3}
    assert "padding would take" in fleet.error([7], x=[1] * 40_000)


def test_lists_may_be_empty_repetitive_or_long(switch):
    fleet = switch(models.linear())
    assert fleet.scores([]) == {}
    assert fleet.scores([7, 7, 7, 8], x=[1, 0, 9, 0, 9, 0, 0, 0]) == {7: 2, 8: 0}
    x = np.random.default_rng(1).permutation(12_000).reshape(-1, 2) * [1.0, 1e-5]
    answer = fleet.rank(range(6000), x=x.ravel().tolist(), answer_items=500)
    assert list(answer.items) == list(np.argsort(-x[:5000, 0])[:500])
    assert "no depth scores more than the first 5000" in answer.warning


def test_an_item_whose_score_is_nan_is_left_out(switch):
    answer = switch(models.linear()).rank(IDS, x=[float("nan"), *X[1:]])
    assert answer.items == [8, 9]
    assert answer.warning == "first scored 1 of 3 items as NaN, so they are left out"


@pytest.mark.parametrize("model, keys, cause", [
    (None, "", "first.onnx"),
    (b"PK\3\4", "", "it is no ONNX file"),
    (models.linear(), 'inputs.y = "a"', "has no input 'y', only 'x' [?, 2]"),
    (models.linear(), 'inputs.x = "$ids"', "$ids is none of $id"),
    (models.linear(), 'output = "score"', "must name one of the model's outputs: 'y' [?, 1]"),
    (models.linear(), "colum = 1", "models.toml:3: a scorer has no key colum"),
    (models.linear(), "column = 1", "needs a column 1"),
    (models.linear(weights=np.ones((2, 3))), "", "has 3 values for each item"),
    (models.one_hot(), "", "state a sample"),
    (models.linear(), "sample.x = [1, 2, 3]", "'x' [?, 2] must hold one item's numbers"),
    (models.linear(), 'sample.x = [1, "2"]', "must be all numbers or all texts"),
    (models.share_of_list(), "listwise = false", "State listwise = true"),
    (models.above_the_mean(["b", "n", 2], [1], ["b", "n"], [0, -1]), "", "not declared"),
    (plus_the_mean("b"), "sample.x = 1", "not declared"),
    (with_ten_positions(), "column = 2", "not declared"),
    (plus_the_mean(4), "", "not declared"),
    (plus_the_mean("b", 3), "column = 2", "not declared"),
    (models.product_with_the_mean(["item", "list"]), "sample.x = 1", "not declared"),
    (models.linear(), 'inputs.x = ["a", "b", "c"]', "takes 2 values, which is too few for a, b, c"),
    (models.model([models.node("Transpose", ["x"], ["y"])], [("x", T.INT64, ["n", 2])],
                  [("y", T.INT64, [2, "n"])]), "", "'y' has two values for each item"),
], ids=lambda it: it if isinstance(it, str) else "")
def test_a_model_that_does_not_fit_fails_at_the_start(shop, model, keys, cause):
    assert cause in refusal_of(shop, model, keys)


@contextmanager
def traffic(fleet):
    """Gives the set of the scores that item 8 has had, and fails if a request is not answered."""
    seen, going = set(), [True]

    def ask():
        while going:
            seen.add(fleet.scores(IDS, x=X)[8])

    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(ask)
        try:
            wait_for(lambda: seen or asking.done())
            yield seen
        finally:
            going.clear()
        asking.result()


def test_only_a_sound_file_replaces_a_model(shop):
    serve(shop, models.linear())
    file, doubled = shop.models / "first.onnx", models.linear(weights=2 * WEIGHTS).SerializeToString()
    with traffic(shop) as seen:
        for count, spoil in enumerate([
            lambda: file.write_bytes(doubled[: len(doubled) // 2]),
            file.unlink,
            lambda: models.save(models.linear(weights=np.nan * WEIGHTS), file),
            lambda: models.save(models.linear(weights=np.ones((2, 3))), file),
        ]):
            spoil()
            shop.await_log("its earlier model stays", count + 1)
        shop.describe("")
        shop.await_log("the scorers stay as they were")
        # It may be meant for the manifest that was refused.
        file.write_bytes(doubled)
        time.sleep(1.5)
        assert seen == {5}
        shop.describe(FIRST)
        wait_for(lambda: 10 in seen)
    assert seen == {5, 10}


def test_a_file_with_other_inputs_serves_only_the_requests_that_fit_it(shop):
    serve(shop, models.linear())
    for loads, width in enumerate([3, 4], 2):
        models.save(models.linear(weights=np.ones((width, 1)), width=width), shop.models / "first.onnx")
        shop.await_log(LOADED, loads)
        assert shop.scores(IDS, x=X) == LINEAR
    assert shop.rank(IDS, x=X).warning.endswith("so its earlier model serves")
    assert shop.scores([7], x=[1, 2, 3, 4]) == {7: 10}


def test_under_load_and_reloads_each_answer_is_one_versions_for_that_request_alone(shop):
    versions = [models.generated(seed, 1000) for seed in range(4)]
    random = np.random.default_rng(1)
    lists = [random.permutation(1000)[:length].tolist() for length in random.integers(2, 600, 16)]
    host = serve(shop, versions[-1], 'inputs.item = "$id"')

    def ask(ids):
        return list(shop.scores(ids).items())

    def ask_all_at_once():
        host.send_signal(signal.SIGSTOP)
        answers = pool.map(ask, lists)
        time.sleep(0.02)
        host.send_signal(signal.SIGCONT)
        return list(answers)

    def replace(version):
        """Gives a test of whether it serves."""
        loads = shop.host_log(0).count(LOADED)
        models.save(version, shop.models / "first.onnx")
        return lambda: shop.host_log(0).count(LOADED) > loads

    alone = [ask(ids) for ids in lists]
    with ThreadPoolExecutor(8) as pool:
        for version in versions:
            serves, rounds = replace(version), []
            wait_for(lambda: rounds.append(ask_all_at_once()) or serves())
            before, alone = alone, [ask(ids) for ids in lists]
            assert before != alone
            assert all(got in own for answers in rounds for got, *own in zip(answers, before, alone))


def test_external_data_can_be_overwritten_under_a_model_that_serves(shop):
    def table(factor):
        nodes = [models.node("Gather", ["table", "item"], ["y"])]
        ports = [("item", T.INT64, ["n"])], [("y", T.FLOAT, ["n"])]
        return models.model(nodes, *ports, table=np.full(1_000_000, factor, np.float32))

    serve(shop, table(5), 'inputs.item = "$id"', external=True)
    data = shop.models / "first.data"
    with traffic(shop) as seen:
        data.write_bytes(np.full(1000, 7, np.float32).tobytes())
        shop.await_log("its earlier model stays")
        data.write_bytes(np.full(1_000_000, 8, np.float32).tobytes())
        time.sleep(1.5)
        models.save(table(10), shop.models / "next.onnx", external=True)
        (shop.models / "next.onnx").rename(shop.models / "first.onnx")
        wait_for(lambda: 10 in seen)
    assert seen == {5, 10}


@known_bug("a model's file does not say which feature each column of an input holds")
def test_features_in_the_wrong_order_are_noticed(switch):
    answer = switch(models.linear(), 'inputs.x = ["second", "first"]').rank([7], first=[1], second=[0])
    promise(answer.scores == [2] or answer.warning, "the score is not the model's")


@known_bug("the runtime looks at a run's deadline only between two operators", certain=False)
def test_one_long_operator_stops_when_its_request_is_due(shop):
    nodes = [models.node("Range", ["zero", "user", "one"], ["places"]),
             models.node("Reshape", ["places", "column"], ["corners"]),
             models.node("Add", ["corners", "box"], ["boxes"]),
             models.node("Reshape", ["places", "row"], ["worth"]),
             models.node("NonMaxSuppression", ["boxes", "worth", "all"], ["kept"]),
             models.node("Size", ["kept"], ["count"]), models.node("Cast", ["count"], ["real"], to=T.FLOAT),
             models.node("Add", ["x", "real"], ["y"])]
    ports = [("x", T.FLOAT, ["n"]), ("user", T.FLOAT, [])], [("y", T.FLOAT, ["n"])]
    model = models.model(nodes, *ports, zero=np.float32(0), one=np.float32(1), column=[1, -1, 1],
                         row=[1, 1, -1], box=np.float32([0, 0, 0.5, 0.5]), all=[10 ** 9])
    host = serve(shop, model, dims(model) + "sample.user = 2")

    def ticks():
        time.sleep(0.5)
        return int(Path(f"/proc/{host.pid}/stat").read_text().rpartition(")")[2].split()[11])

    try:
        assert shop.call([7], {"user": [1e6]}, x=[1]).HasField("refusal")
        promise(-ticks() + ticks() < 10, "it still computes")
    finally:
        host.kill()


def test_a_starting_host_waits_for_external_data(shop):
    models.save(models.linear(), shop.models / "first.onnx", external=True)
    (shop.models / "first.data").rename(shop.models / "on its way")
    shop.describe(FIRST)
    shop.start_with(ONE_SCORER)
    shop.await_log("first.data is not there yet")
    (shop.models / "on its way").rename(shop.models / "first.data")
    shop.await_ready()
    assert shop.scores(IDS, x=X) == LINEAR


def test_a_scorer_comes_and_goes_and_costs_only_its_depth_to_callers_that_lack_its_feature(shop):
    serve(shop, models.linear(), depths=TWO_SCORERS)
    colours = ["blue", "", "red"]
    assert shop.rank(IDS, x=X, colour=colours).depth == "quick"
    models.save(models.colours(), shop.models / "second.onnx")
    shop.describe(FIRST + SECOND)
    wait_for(lambda: shop.scores(IDS, x=X, colour=colours) == {7: 2, 9: 1, 8: 0})
    answer = shop.rank(IDS, x=X)
    assert answer.depth == "quick"
    assert answer.warning == "for the scorer second, the request lacks the feature 'colour'"
    shop.describe(FIRST)
    shop.await_log("the ranker lacks second", shop.host_log(0).count("the ranker lacks second") + 1)
    assert shop.scores(IDS, x=X, colour=colours) == LINEAR


def test_no_warning_hides_another(shop):
    models.save(models.colours(), shop.models / "second.onnx")
    serve(shop, models.linear(), SECOND, TWO_SCORERS)
    models.save(models.linear(weights=np.ones((3, 1)), width=3), shop.models / "first.onnx")
    shop.await_log("has other inputs")
    warning = shop.rank(range(5001), x=[float("nan")] + [1.0] * 10_001).warning
    for part in ("as NaN", "more than the first 5000", "its earlier model serves", "the feature 'colour'"):
        assert warning.count(part) == 1


def test_a_request_that_a_deeper_model_rejects_is_told_why(shop):
    models.save(models.table(100), shop.models / "second.onnx")
    serve(shop, models.linear(), SECOND + dims(models.table(100)), TWO_SCORERS)
    wait_for(lambda: shop.rank(IDS, {"item": [99], "price": [0]}, x=X).depth == "deep")
    # One that does not buy the depth gets no warning.
    answer = wait_for(lambda: (it := shop.rank(IDS, {"item": [100], "price": [0]}, x=X)).warning and it)
    assert dict(zip(answer.items, answer.scores)) == LINEAR
    assert re.match("second rejects the request: .*out of data bounds", answer.warning)


def test_a_run_ends_when_its_request_is_due(shop):
    """The model loops `steps` times."""
    def port(name, kind):
        return models.helper.make_tensor_value_info(name, kind, None if kind == T.FLOAT else [])

    body = models.helper.make_graph(
        [models.node("Identity", ["go"], ["go_on"]), models.node("Abs", ["before"], ["after"])], "step",
        [port("at", T.INT64), port("go", T.BOOL), port("before", T.FLOAT)],
        [port("go_on", T.BOOL), port("after", T.FLOAT)])
    nodes = [models.node("Loop", ["steps", "", "x"], ["y"], body=body)]
    model = models.model(nodes, [("x", T.FLOAT, ["n"]), ("steps", T.INT64, [])], [("y", T.FLOAT, ["n"])])
    serve(shop, model, dims(model))
    # They would hold both lanes for good.
    for _ in range(2):
        assert shop.call([7], {"steps": [2**60]}, x=[1]).HasField("refusal")
    shop.await_log("a run was stopped when its request was due")
    wait_for(lambda: shop.call([7], {"steps": [1]}, x=[1]).HasField("answer"))
    assert shop.host_log(0).count(LOADED) == 1, "the host restarted"
