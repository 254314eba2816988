"""A model's meaning is declared: undeclared models are refused, declared ones exact, and mistakes caught."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import grpc
import numpy as np
import onnx
import pytest
from pytest import approx

from harness import wait_for
from model_fleet import ONE_SCORER, api  # noqa: F401
from onnx_fleet import FIRST, LOADED, declare, dims, models, refusal_of, serve, shop, switch  # noqa: F401
from onnx_models import T, model, node

ITEMS = 40
RANDOM = np.random.default_rng(1)
TABLE = np.concatenate([np.zeros((2, 4)), RANDOM.normal(size=(998, 4))]).astype(np.float32)
W = np.float32([[1], [-2], [3], [0.5]])


def floats(*shape):
    return RANDOM.normal(size=shape).astype(np.float32)


def real(name, *shape):
    return name, T.FLOAT, shape


class Case(NamedTuple):
    """`draw` gives a request's features, its context and its exact scores."""

    model: onnx.ModelProto
    keys: str
    declaration: str
    draw: object


def two_towers():
    def draw():
        user, x = floats(4), floats(ITEMS, 4)
        return {"x": x}, {"user": user}, x @ user

    nodes = [node("Transpose", ["x"], ["columns"]), node("MatMul", ["user", "columns"], ["y"])]
    built = model(nodes, [real("user", "batch", 4), real("x", "items", 4)], [real("y", "batch", "items")])
    return Case(built, "", dims(built), draw)


def nine_inputs():
    names = [f"f{index}" for index in range(7)]

    def draw():
        x, seen = floats(ITEMS, 7), RANDOM.integers(2, 1000, RANDOM.integers(1, 3))
        weight = floats(len(seen))
        scores = x.sum(1) * (weight @ TABLE[seen]).sum()
        return dict(zip(names, x.T)), {"seen": seen, "weight": weight}, scores

    nodes = [node("Sum", names, ["x"]), node("Gather", ["table", "seen"], ["rows"]),
             node("MatMul", ["weight", "rows"], ["user"]), node("ReduceSum", ["user"], ["taste"]),
             node("Mul", ["x", "taste"], ["y"])]
    inputs = [*(real(it, "items") for it in names), ("seen", T.INT64, ["length"]), real("weight", "length")]
    built = model(nodes, inputs, [real("y", "items")], table=TABLE)
    return Case(built, "listwise = false\n", dims(built), draw)


def history_of_two_features(shape=(1, "length", 2)):
    def draw():
        x, seen = floats(ITEMS, 2), floats(6, 2)
        return {"x": x}, {"prices": seen[:, 0], "ratings": seen[:, 1]}, x @ seen.mean(0)

    nodes = [node("ReduceMean", ["seen"], ["mean"], axes=[shape.index("length")], keepdims=0),
             node("Gemm", ["x", "mean"], ["y"], transB=1)]
    built = model(nodes, [real("x", "items", 2), real("seen", *shape)], [real("y", "items", 1)])
    return Case(built, 'inputs.seen = ["prices", "ratings"]\n', dims(built), draw)


def history_with_its_features_first():
    return history_of_two_features((1, 2, "length"))


def features_before_items():
    def draw():
        x = floats(ITEMS, 4)
        return {"x": x}, {}, x @ W[:, 0]

    ports = [real("x", 1, 4, "items")], [real("y", 1, 1, "items")]
    built = model([node("MatMul", ["w", "x"], ["y"])], *ports, w=W.T)
    return Case(built, "", dims(built), draw)


def heads_before_items():
    def draw():
        x = floats(ITEMS, 3)
        return {"x": x}, {}, x[:, 1]

    built = model([node("Transpose", ["x"], ["y"])], [real("x", "items", 3)], [real("y", 3, "items")])
    return Case(built, "column = 1\n", dims(built), draw)


def misnamed_history():
    def draw():
        x, seen = floats(ITEMS, 4), RANDOM.integers(2, 1000, 1)
        return {"x": x}, {"seen": seen}, x @ (TABLE[seen].sum(0) + W[:, 0])

    nodes = [node("Gather", ["table", "seen"], ["rows"]), node("ReduceSum", ["rows", "zero"], ["user"]),
             node("Add", ["user", "w"], ["taste"]), node("Gemm", ["x", "taste"], ["y"], transB=1)]
    built = model(nodes, [real("x", "n", 4), ("seen", T.INT64, ["n"])], [real("y", "n", 1)],
                  table=TABLE, w=W.T, zero=[0])
    return Case(built, "", dims(built, seen=["length"]), draw)


def ids_against_their_mean():
    def draw():
        item = RANDOM.choice(1000, ITEMS, replace=False)
        return {"item": item}, {}, (TABLE[item] * TABLE[item].mean(0)) @ W[:, 0]

    nodes = [node("Gather", ["table", "item"], ["x"]), node("ReduceMean", ["x"], ["mean"], axes=[0]),
             node("Mul", ["x", "mean"], ["all"]), node("MatMul", ["all", "w"], ["y"])]
    built = model(nodes, [("item", T.INT64, ["items"])], [real("y", "items", 1)], table=TABLE, w=W)
    return Case(built, "batch_items = 32\n", "listwise = true\n", draw)


def two_heads():
    def draw():
        x = floats(ITEMS, 2)
        return {"x": x}, {}, 1 / (1 + np.exp(-x[:, 0]))

    built = model([node("Sigmoid", ["x"], ["y"])], [real("x", "items", 2)], [real("y", "items", 2)])
    return Case(built, "", "column = 0\n", draw)


CASES = [two_towers, nine_inputs, history_of_two_features, history_with_its_features_first,
         features_before_items, heads_before_items, misnamed_history, ids_against_their_mean, two_heads]


def assert_exact(fleet, case):
    def ask(drawn):
        features, context = ({name: it.ravel().tolist() for name, it in part.items()} for part in drawn[:2])
        scores = fleet.scores(range(ITEMS), context, ITEMS, **features)
        assert scores == approx(dict(enumerate(drawn[2])), abs=1e-4)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(ask, [case.draw() for _ in range(40)]))


def lines_of(log):
    return "".join(re.findall(r"^(?:dims\.|listwise =|column =|#).*\n", log, re.M))


@pytest.mark.parametrize("make", CASES)
def test_a_declared_model_is_exact(switch, make):
    case = make()
    assert_exact(switch(case.model, case.keys + case.declaration), case)


@pytest.mark.parametrize("make, settled", [
    (two_towers, True), (nine_inputs, True), (history_of_two_features, True), (features_before_items, True),
    (history_with_its_features_first, True), (misnamed_history, False), (ids_against_their_mean, False),
    (two_heads, False),
])
def test_an_undeclared_model_is_refused_with_lines_that_are_right_or_blank(shop, switch, make, settled):
    case = make()
    lines = lines_of(refusal_of(shop, case.model, case.keys))
    assert lines
    if settled:
        assert_exact(switch(case.model, case.keys + lines), case)
    else:
        assert re.search(r"models.toml:\d+: .* must be", refusal_of(shop, case.model, case.keys + lines))


def test_the_lines_quote_an_exporters_names_and_follow_the_log_of_a_reload(shop):
    serve(shop, models.linear())
    inputs = [real("input.1", "items"), real("onnx::Add_0", "items")]
    models.save(model([node("Add", ["input.1", "onnx::Add_0"], ["7"])], inputs, [real("7", "Add7_dim_0")]),
                shop.models / "first.onnx")
    shop.await_log('its earlier model stays\ndims."input.1" = ["items"]')
    shop.await_log("write their number\n")
    shop.describe(FIRST + lines_of(shop.host_log(0)))
    shop.await_log(LOADED, 2)
    assert shop.scores([7], **{"input.1": [1], "onnx::Add_0": [2]}) == {7: 3}


def reads_one_history(*names):
    nodes = [node("Gather", ["seen", "zero"], ["own"]), node("ReduceSum", ["own"], ["sum"], keepdims=0),
             node("Add", ["x", "sum"], ["y"])]
    return model(nodes, [real("x", "n"), real("seen", *names)], [real("y", "n")], zero=[0])


def sorts(*outputs):
    nodes = [node("Shape", ["x"], ["count"]), node("TopK", ["x", "count"], ["best", "places"])]
    ports = {"best": real("best", "n"), "places": ("places", T.INT64, ["n"])}
    return model(nodes, [real("x", "n")], [ports[it] for it in outputs])


def standardizes():
    """Each price over 500, times the list's mean of that."""
    nodes = [node("Sub", ["x", "usual"], ["more"]), node("Div", ["more", "usual"], ["own"]),
             node("ReduceMean", ["own"], ["mean"]), node("Mul", ["own", "mean"], ["y"])]
    return model(nodes, [real("x", "n")], [real("y", "n")], usual=np.float32(500))


def adds_the_marked(mark):
    """Each x plus the sum of those whose mask is `mark`, in a list of 5,000."""
    nodes = [node("Equal", ["mask", "mark"], ["marked"]), node("Where", ["marked", "x", "zero"], ["kept"]),
             node("ReduceSum", ["kept"], ["sum"]), node("Add", ["x", "sum"], ["y"])]
    ports = [real("x", 5000), ("mask", T.BOOL, [5000])], [real("y", 5000)]
    return model(nodes, *ports, mark=np.bool_(mark), zero=np.float32(0))


MASKED = 'inputs.mask = "$mask"\nlistwise = true', dict.fromkeys(["x", "mask", "output"], ["n"])


def mistake(built, cause, keys="", **shapes):
    return pytest.param(built, dims(built, **shapes) + keys, cause, id=cause)


TOWERS, LISTS = two_towers().model, models.product_with_the_mean(["list", "item"])
JOINED = model([node("Concat", ["x", "user"], ["all"], axis=1), node("ReduceMax", ["all"], ["y"], axes=[1])],
               [real("x", "n", 1), real("user", "b", 1)], [real("y", "n", 1)])
CHANNELS = history_with_its_features_first().model


@pytest.mark.parametrize("built, keys, cause", [
    mistake(TOWERS, "leaves its width open", "column = 0", user=["n", 4], output=["n", "width"]),
    mistake(TOWERS, "is [8, 8] for 8 items", "column = 0", user=["n", 4], output=["n", 1]),
    mistake(TOWERS, "is [8, 8] for 8 items", user=["n", 4], output=["n", "width"]),
    mistake(TOWERS, 'no input has "items"', x=["b", 4]),
    mistake(TOWERS, 'need "items"', output=["b", "h"]),
    mistake(TOWERS, "must name each of its dimensions", x=["n"]),
    mistake(TOWERS, "fixes dimension 1 at 4", x=["n", 5]),
    mistake(TOWERS, "a batch is always 1", user=["b", "b"]),
    mistake(TOWERS, 'must be "items", "batch"', x=["candidates", 4]),
    mistake(TOWERS, 'only one "items"', x=["n", "n"]),
    mistake(TOWERS, "has no input 'users'", users=["b", 4]),
    mistake(TOWERS, 'takes $id, so its dims need "items"', 'inputs.user = "$id"'),
    mistake(LISTS, 'each other\'s scores with dims.x = ["batch", "items"]', "listwise = true", x=["n", "b"]),
    mistake(LISTS, "each may be a list of its own", "listwise = false", x=["n", "width"]),
    mistake(LISTS, "State listwise = true", "listwise = false"),
    mistake(ids_against_their_mean().model, "depends on the other items", "listwise = false"),
    mistake(misnamed_history().model, 'is a history, name that "length"'),
    mistake(reads_one_history("b", "h"), 'whole list with dims.seen = ["batch", "length"]', seen=["h", "b"]),
    mistake(reads_one_history("batch_size", "h"), "another of those dimensions its batch", seen=["h", "b"]),
    mistake(reads_one_history("b", "h"), "only one length or width open", seen=["width", "h"]),
    mistake(reads_one_history(3, 2), 'name the other one "length"', 'inputs.seen = ["a", "b"]'),
    mistake(CHANNELS, "has a width before its length"),
    mistake(models.linear(rows=64), "takes exactly 64 items, and no list is split or padded",
            x=["n", 2], output=["n", 1]),
    mistake(nine_inputs().model, 'has "items" where the model has "length"', "listwise = true",
            seen=["n"], weight=["n"]),
    mistake(TOWERS, "has no input 'buyer'", 'repeated = ["buyer"]'),
    mistake(JOINED, "a row of an input for each item"),
    mistake(standardizes(), "score depends on the other items", "listwise = false"),
    mistake(adds_the_marked(False), "only where $mask marks them as padding", MASKED[0], **MASKED[1]),
])
def test_a_wrong_declaration_is_refused(shop, built, keys, cause):
    assert cause in refusal_of(shop, built, keys)


@pytest.mark.parametrize("keys", ["", "listwise = true", "listwise = false"])
@pytest.mark.parametrize("outputs, cause", [(["best", "places"], "stay in place"), (["places"], "argsort")])
def test_a_model_that_sorts_its_own_list_is_refused(shop, outputs, cause, keys):
    assert cause in refusal_of(shop, sorts(*outputs), keys)


@pytest.mark.parametrize("weight", [0, 1e-4, 1])
def test_scores_that_fall_with_the_place_are_not_taken_for_sorted(switch, weight):
    nodes = [node("Sub", ["x", "x"], ["zeros"]), node("Exp", ["zeros"], ["ones"]),
             node("CumSum", ["ones", "axis"], ["place"]), node("Mul", ["x", "weight"], ["own"]),
             node("Sub", ["own", "place"], ["y"])]
    built = model(nodes, [real("x", "n")], [real("y", "n")], axis=0, weight=np.float32(weight))
    assert switch(built).scores([7, 8], x=[1, 5]) == approx({7: weight - 1, 8: 5 * weight - 2})


def test_a_mask_is_one_for_an_item(declare):
    assert declare(adds_the_marked(True), MASKED[0], **MASKED[1]).scores([7, 8], x=[1, 5]) == {7: 7, 8: 11}


def test_padding_needs_a_mask_or_a_statement(shop):
    nodes = [node("ReduceMean", ["x"], ["mean"]), node("Mul", ["x", "mean"], ["y"])]
    built = model(nodes, [real("x", 5000)], [real("y", 5000)])
    keys = dims(built, x=["n"], output=["n"]) + "listwise = true\n"
    log = refusal_of(shop, built, keys)
    assert 'inputs.INPUT = "$mask"' in log
    line = re.search(r"^zero_padding = .*", log, re.M)[0]
    assert "zero_padding must be true or false" in refusal_of(shop, built, keys + line)
    assert "has no $mask" in refusal_of(shop, built, keys + "zero_padding = false")


@pytest.mark.parametrize("seen, declared", [(["h"], ["n"]), (["h", "w"], ["n", "width"])], ids=str)
def test_a_history_that_is_declared_as_items_is_not_repeated(declare, seen, declared):
    nodes = [node("ReduceSum", ["seen"], ["sum"], keepdims=0), node("Add", ["x", "sum"], ["y"])]
    built = model(nodes, [real("x", "n"), real("seen", *seen)], [real("y", "n")])
    fleet = declare(built, "listwise = true", seen=declared)
    for history in [1], [1, 2]:
        error = fleet.error([7, 8, 9], {"seen": history}, x=[1, 2, 3])
        assert '"length" if it is a history, or state repeated = ["seen"]' in error
    assert fleet.scores([7, 8], x=[1, 2], seen=[10, 20]) == {7: 31, 8: 32}


@pytest.mark.parametrize("keys, gain", [('repeated = ["user"]', 10), ('inputs.user = "$user_id"', 0)])
def test_a_listwise_model_gets_a_context_for_each_item_where_that_is_plain(declare, keys, gain):
    nodes = [node("ReduceSum", ["x"], ["sum"]), node("Sum", ["x", "user", "sum"], ["y"])]
    fleet = declare(model(nodes, [real("x", "n"), real("user", "n")], [real("y", "n")]),
                    "listwise = true\n" + keys)
    assert fleet.scores([7, 8], {"user": [10]}, x=[1, 2]) == {7: 4 + gain, 8: 5 + gain}


def test_a_listwise_model_gets_a_context_beside_its_items_features(declare):
    nodes = [node("ReduceSum", ["x", "one"], ["own"]), node("ReduceSum", ["x"], ["sum"]),
             node("Add", ["own", "sum"], ["y"])]
    fleet = declare(model(nodes, [real("x", "n", 2)], [real("y", "n", 1)], one=[1]),
                    'listwise = true\ninputs.x = ["price", "age"]')
    assert fleet.scores([7, 8], {"age": [10]}, price=[1, 2]) == {7: 34, 8: 35}


def test_twice_the_values_an_item_are_an_error(declare):
    nodes = [node("Reshape", ["x", "shape"], ["rows"]), node("MatMul", ["rows", "w"], ["y"])]
    built = model(nodes, [real("x", "n", "width")], [real("y", "n", 1)], shape=[-1, 4], w=W)
    fleet = declare(built, "sample.x = [1, 2, 3, 4]")
    assert fleet.scores([7, 8], x=[1] * 8) == {7: 2.5, 8: 2.5}
    assert "is [4, 1] for 2 items" in fleet.error([7, 8], x=[1] * 16)


def test_a_historys_features_have_one_length(switch):
    case = history_of_two_features()
    fleet = switch(case.model, case.keys + case.declaration)
    for prices, ratings in ([1], [1, 2, 3]), ([], [1, 2]):
        assert "lists of one length" in fleet.error([7], {"prices": prices, "ratings": ratings}, x=[1, 2])


def test_a_model_that_adds_noise_is_not_taken_for_listwise(switch):
    nodes = [node("RandomUniformLike", ["x"], ["noise"]), node("Add", ["x", "noise"], ["y"])]
    fleet = switch(model(nodes, [real("x", "n")], [real("y", "n")]), "listwise = false")
    assert fleet.rank([7, 8], x=[1, 5]).items == [8, 7]


def export(folder, version, data, sealed=True):
    """The files of a model that scores x * 10 * version + version, with only the factor in external data."""
    nodes = [node("MatMul", ["x", "wide"], ["all"]), node("ReduceMax", ["all"], ["own"], axes=[1]),
             node("Add", ["own", "small"], ["y"])]
    built = model(nodes, [real("x", "n", 1)], [real("y", "n", 1)],
                  wide=np.full((1, 1000), 10 * version, np.float32), small=np.float32(version))
    folder.mkdir(exist_ok=True)
    onnx.save(built, str(folder / "first.onnx"), save_as_external_data=True, location=data)
    if sealed:
        models.seal(folder / "first.onnx")
    (folder / "models.toml").write_text(FIRST)
    return folder


@pytest.mark.parametrize("order", [("first.onnx", "weights"), ("weights", "first.onnx")], ids=str)
def test_a_copy_that_pauses_mixes_no_versions(shop, tmp_path, order):
    export(shop.models, 1, "weights")
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    second = export(tmp_path / "second", 2, "weights")
    (second / order[0]).rename(shop.models / order[0])
    # An edit of the manifest loads the files anew.
    shop.describe(FIRST + "sample.x = 2")
    shop.await_log("does not have the checksum")
    time.sleep(1.5)
    assert shop.scores([7], x=[1]) == {7: 11}
    (second / order[1]).rename(shop.models / order[1])
    assert wait_for(lambda: score_or_none(shop) != 11 and score_or_none(shop)) == 22
    third = export(tmp_path / "third", 3, "weights3")
    for name in order:
        name = name.replace("weights", "weights3")
        (third / name).rename(shop.models / name)
    wait_for(lambda: shop.scores([7], x=[1]) == {7: 33})


def score_or_none(shop):
    try:
        return next(iter(shop.call([7], x=[1]).answer.scores), None)
    except grpc.RpcError:
        return None


@pytest.mark.parametrize("copied, rest", [("first.onnx", "weights"), ("weights", "first.onnx")])
def test_a_host_that_starts_amid_a_copy_waits_for_its_end(shop, tmp_path, copied, rest):
    export(shop.models, 1, "weights")
    second = export(tmp_path / "second", 2, "weights")
    (second / copied).rename(shop.models / copied)
    shop.start_with(ONE_SCORER)
    shop.await_log("does not have the checksum")
    assert LOADED not in shop.host_log(0) and score_or_none(shop) is None
    # The files' times say nothing.
    os.utime(second / rest, (0, 0))
    (second / rest).rename(shop.models / rest)
    assert wait_for(lambda: score_or_none(shop)) == 22


def test_no_host_starts_on_external_data_without_a_checksum(shop):
    export(shop.models, 1, "weights", sealed=False)
    assert "tools/seal-onnx" in refusal_of(shop, None)


def test_a_running_host_takes_external_data_once_its_graph_is_sealed(shop, tmp_path):
    export(shop.models, 1, "weights")
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    second = export(tmp_path / "second", 2, "weights2", sealed=False)
    for name in "weights2", "first.onnx":
        (second / name).rename(shop.models / name)
    shop.await_log("its earlier model stays")
    assert shop.scores([7], x=[1]) == {7: 11}
    models.seal(shop.models / "first.onnx")
    wait_for(lambda: shop.scores([7], x=[1]) == {7: 22})


def test_a_sealed_graph_cannot_be_sealed_to_other_data(tmp_path):
    first, second = (export(tmp_path / str(version), version, "weights") for version in (1, 2))
    models.seal(first / "first.onnx")
    (second / "weights").rename(first / "weights")
    with pytest.raises(SystemExit, match="sealed to other data"):
        models.seal(first / "first.onnx")


def above_a_million(name):
    return [node("Sub", [name, "million"], ["less"]), node("Relu", ["less"], ["above"])]


MILLION = np.float32(1e6)


@pytest.mark.parametrize("keys", ["", "listwise = false"])
def test_a_hidden_history_is_not_repeated(declare, keys):
    """Only entries above a million count."""
    nodes = [*above_a_million("seen"), node("ReduceSum", ["above"], ["sum"]),
             node("Add", ["x", "sum"], ["y"])]
    built = model(nodes, [real("x", "n"), real("seen", "h")], [real("y", "n")], million=MILLION)
    fleet = declare(built, keys, seen=["n"])
    # More than the runs that are all checked at first.
    for _ in range(70):
        assert fleet.scores([7, 8], {"seen": [1]}, x=[1, 2]) == {7: 1, 8: 2}
    assert '"length" if it is a history' in fleet.error([7, 8], {"seen": [1_000_001]}, x=[1, 2])
    assert declare(built, keys).scores([7, 8], {"seen": [1_000_001]}, x=[1, 2]) == {7: 2, 8: 3}


def test_a_hidden_history_of_two_inputs_is_not_repeated(declare):
    nodes = [*above_a_million("seen"), node("Mul", ["above", "weight"], ["all"]),
             node("ReduceSum", ["all"], ["sum"]), node("Add", ["x", "sum"], ["y"])]
    inputs = [real("x", "n"), real("seen", "h"), real("weight", "h")]
    fleet = declare(model(nodes, inputs, [real("y", "n")], million=MILLION), seen=["n"], weight=["n"])
    error = fleet.error([7, 8], {"seen": [1_000_001], "weight": [1]}, x=[1, 500])
    assert '"length" if it is a history' in error


@pytest.mark.parametrize("shape, keys, cause", [
    (["n"], "listwise = false", "state listwise = true"), (["n", "b"], "", "along another dimension"),
])
def test_an_effect_of_the_list_that_only_real_values_show_fails_their_requests(declare, shape, keys, cause):
    """Each x, less the list's mean of what is above a million."""
    nodes = [*above_a_million("x"), node("ReduceMean", ["above"], ["mean"], axes=[-1]),
             node("Mul", ["mean", "million"], ["all"]), node("Sub", ["x", "all"], ["y"])]
    fleet = declare(model(nodes, [real("x", *shape)], [real("y", *shape)], million=MILLION), keys)
    # More than the runs that are all checked at first.
    for _ in range(50):
        assert cause in fleet.error([7, 8], x=[2e6, 3e6])
    assert fleet.scores([7, 8], x=[1, 5]) == {7: 1, 8: 5}


@pytest.mark.parametrize("keys", ["", "listwise = true", "listwise = false"])
def test_a_hidden_sort_decides_no_ranking(switch, keys):
    fleet = switch(sorts("best"), "sample.x = 1\n" + keys)
    assert fleet.scores([7, 8], x=[2, 2]) == {7: 2, 8: 2}
    for x in [1, 5], [5, 1], [1, 5, 1]:
        assert "sorts its scores" in fleet.error(range(len(x)), x=x)


def test_an_earlier_model_stays_though_a_new_input_needs_dims(shop):
    serve(shop, models.linear())
    models.save(models.two_towers(), shop.models / "first.onnx")
    shop.describe(FIRST + dims(models.two_towers()))
    shop.await_log(LOADED, 2)
    time.sleep(1)
    assert shop.scores([7], x=[3, 1]) == {7: 5}
    assert shop.scores([7], {"user": [1, 1]}, x=[3, 1]) == {7: 4}


def test_a_folder_that_is_swapped_whole_may_keep_its_names(shop, tmp_path):
    def link_to(version):
        (tmp_path / "link").symlink_to(export(tmp_path / str(version), version, "weights"))
        (tmp_path / "link").rename(shop.models)

    shop.models.rmdir()
    link_to(1)
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    link_to(2)
    wait_for(lambda: shop.scores([7], x=[1]) == {7: 22})
    (shop.models / "weights").touch()
    shop.await_log(LOADED, 3)
