"""How a scorer joins requests, pads them, keeps them apart and checks a declaration."""

import numpy as np
import pytest
import tariff
from tariff import BadModel, Floats, Ints, Mask, Owner, Scorer
from tariff._audit import FIRST_RUNS, RUNS_A_SAMPLE
from tariff.v1.ranker_pb2 import ScoreCall, ScoreRequest
from tariff.v1.ranking_pb2 import Values

from calls import INTERNAL, INVALID_ARGUMENT, asked, score

# Small whole numbers, so that sums are exact in any order.
TABLE = np.random.default_rng(0).integers(1, 9, 100).astype(np.float32)
LIST = {"below": 100, "longest": 8}


def taste(seen, real=True):
    return (TABLE[seen] * real).sum(-1)


def flat(batch=("batch",), **padding):
    return {"item": Ints("$id", "items", below=100), "price": Floats("price", "items"),
            "seen": Ints("seen", *batch, "length", **LIST, **padding)}


def nested(**padding):
    return {"item": Ints("$id", "batch", "items", below=100), "price": Floats("price", "batch", "items"),
            "seen": Ints("seen", "batch", "length", **LIST, **padding)}


# One function in each layout, and how many runs it needs for four requests with three lengths of history.
LAYOUTS = {
    "owner": (flat(pad=0) | {"real": Mask("seen"), "owner": Owner()}, 1,
              lambda item, price, seen, real, owner: TABLE[item] * taste(seen, real)[owner] - price),
    "repeated": (flat(["items"], pad=0) | {"real": Mask("seen")}, 1,
                 lambda item, price, seen, real: TABLE[item] * taste(seen, real) - price),
    "nested": (nested(pad=-1), 1,
               lambda item, price, seen: TABLE[item] * taste(seen, seen >= 0)[:, None] - price),
    "unpadded": (nested(), 3, lambda item, price, seen: TABLE[item] * taste(seen)[:, None] - price),
    "no owner": (flat(), 4, lambda item, price, seen: TABLE[item] * taste(seen)[0] - price),
    "no batch": (flat([]), 4, lambda item, price, seen: (TABLE[item] * taste(seen) - price)[:, None]),
}


def shopper(rng, items, length):
    """Returns a request and its right scores."""
    ids, price, seen = rng.permutation(100)[:items], rng.integers(0, 50, items), rng.integers(0, 100, length)
    request = asked(ids.tolist(), {"price": price * 1.0}, {"seen": seen})
    return request, (TABLE[ids] * taste(seen) - price).tolist()


def counted(model):
    def run(**arguments):
        run.sizes.append(arguments["price"].size)
        return model(**arguments)

    run.sizes = []
    return run


@pytest.mark.parametrize("layout", LAYOUTS)
def test_requests_share_runs_only_as_declared(layout):
    inputs, runs, model = LAYOUTS[layout]
    scorer = Scorer(model := counted(model), inputs, listwise=False)
    scorer.prepare()
    for _ in range(FIRST_RUNS):  # Each of these is checked by a further run.
        score(scorer, shopper(np.random.default_rng(0), 2, 1)[0])
    model.sizes.clear()
    rng = np.random.default_rng(1)
    requests, right = zip(*(shopper(rng, *sizes) for sizes in [(5, 3), (1, 0), (30, 8), (7, 3)]))
    assert score(scorer, *requests) == list(right)
    assert len(model.sizes) == runs


@pytest.mark.parametrize("layout", LAYOUTS)
def test_any_mix_of_lists_gets_the_scores_of_each_alone_within_batch_items(layout):
    inputs, _, model = LAYOUTS[layout]
    scorer = Scorer(model := counted(model), inputs, listwise=False, batch_items=24)
    rng = np.random.default_rng(2)
    for _ in range(40):
        sizes = zip(rng.choice([0, 1, 2, 5, 24, 25, 70], 6), rng.integers(0, 9, 6))
        requests, right = zip(*(shopper(rng, *it) for it in sizes))
        assert score(scorer, *requests) == list(right)
    assert max(model.sizes) == 24


def test_a_mask_of_items_is_false_for_their_padding():
    masks = []
    inputs = {"price": Floats("price", "batch", "items"), "real": Mask("price")}
    scorer = Scorer(lambda price, real: masks.append(real) or np.where(real, price, np.nan), inputs,
                    listwise=False)
    assert score(scorer, asked([1, 2], {"price": [3., 4.]}), asked([1], {"price": [5.]})) == [[3, 4], [5]]
    assert masks[0].tolist() == [[True, True], [True, False]]


def test_features_lie_side_by_side_and_built_in_ones_need_no_sending():
    given = {}
    inputs = {"x": Floats(["price", "age", "$id"], "items", 3), "own": Floats("$features", "batch", 2),
              "user": Ints("$user_id", "batch", below=2**64, dtype=np.uint64),
              "seen": Ints(["what", "when"], "length", 2, below=[5, 50], longest=4)}
    scorer = Scorer(lambda **arrays: given.update(arrays) or arrays["x"][:, 0], inputs, listwise=False)
    context = {"age": [34], "what": [1, 2, 3], "when": [10., 20., 30.]}
    score(scorer, asked([7, 8], {"price": [1.5, 2.5]}, context, user_id=2**64 - 1, features=[0.5, 4]))
    assert {name: (str(it.dtype), it.tolist()) for name, it in given.items()} == {
        "x": ("float32", [[1.5, 34, 7], [2.5, 34, 8]]), "own": ("float32", [[0.5, 4]]),
        "user": ("uint64", [2**64 - 1]), "seen": ("int64", [[1, 10], [2, 20], [3, 30]]),
    }
    for change, cause in [({"what": [1, 2, 9]}, "'what' has 9, and the model takes 0 to 4"),
                          ({"what": [1]}, "must have one length")]:
        assert cause in score(scorer, asked([7], {"price": [1.]}, context | change, features=[1, 2]))[0][1]


def touchy(item, price, seen, real, owner):
    """Fails on some prices, in ways that reach the whole run."""
    found, price[:] = set(price.tolist()), np.where(price == 667, np.nan, price)
    price += 1  # A second run must not see this.
    if 666 in found:
        raise KeyError("cursed")
    scores = LAYOUTS["owner"][2](item, price - 1, seen, real, owner) + 0 * price.sum()
    return scores[1:] if 668 in found else scores


@pytest.mark.parametrize("ids, features, context, cause", [
    ([1], {}, {"seen": [1]}, "lacks the feature 'price'"),
    ([1], {"price": [1., 2.]}, {"seen": [1]}, "'price' has 2 values an item, and the model takes 1"),
    ([1], {"price": ["low"]}, {"seen": [1]}, "'price' must be numbers"),
    ([1], {"price": [np.nan]}, {"seen": [1]}, "'price' has nan, and the model takes only finite"),
    ([1], {"price": [np.inf]}, {"seen": [1]}, "'price' has inf"),
    ([1], {"price": Values(doubles=[1e300])}, {"seen": [1]}, "1e+300, which float32 cannot hold"),
    ([1], {"price": [2**24 + 1]}, {"seen": [1]}, "16777217, which float32 cannot hold"),
    ([1], {"price": [1.]}, {"seen": [1.5]}, "1.5, which int64 cannot hold"),
    ([1], {"price": [1.]}, {"seen": [np.nan]}, "nan, which int64 cannot hold"),
    ([1], {"price": [1.]}, {"seen": [-1]}, "'seen' has -1, and the model takes 0 to 99"),
    ([1], {"price": [1.]}, {"seen": [1] * 9}, "'seen' has 9 values, and the model takes 0 to 8 entries"),
    ([1], {"price": [1.], "seen": [1]}, {}, "'seen' must be in the context"),
    ([100], {"price": [1.]}, {"seen": [1]}, "'$id' has 100, and the model takes 0 to 99"),
    ([2**63], {"price": [1.]}, {"seen": [1]}, "'$id' has 9223372036854775808"),
    ([1], {"price": [666.]}, {"seen": [1]}, "the model raised KeyError: 'cursed'"),
    ([1], {"price": [667.]}, {"seen": [1]}, "the score NaN"),
    ([1], {"price": [668.]}, {"seen": [1]}, "returned the shape (0,)"),
])
def test_a_bad_request_gets_its_cause_and_changes_no_other_answer(ids, features, context, cause):
    scorer = Scorer(touchy, LAYOUTS["owner"][0], listwise=False)
    rng = np.random.default_rng(3)
    requests, right = zip(*(shopper(rng, 1 + at % 3, at) for at in range(7)))
    for at in (0, 3, 7):
        outcomes = score(scorer, *requests[:at], asked(ids, features, context), *requests[at:])
        code, text = outcomes.pop(at)
        assert code == INVALID_ARGUMENT and text.startswith("scorer 'model': ") and cause in text
        assert outcomes == list(right)


PRICE = {"price": Floats("price", "items")}


def priced(*prices):
    return [asked(list(range(np.size(it))), {"price": it}) for it in prices]


def test_repeated_context_reaches_a_model_row_by_row():
    def model(seen):
        assert seen.flags.c_contiguous
        return seen.sum(1)

    scorer = Scorer(model, {"seen": Floats("seen", "items", 3)}, listwise=False)
    scorer.prepare()
    assert score(scorer, asked([1, 2], {}, {"seen": [1., 2., 3.]})) == [[6, 6]]


def test_a_request_without_candidates_is_malformed():
    request = ScoreRequest(scorer="model", positions={"count": 5})
    assert score(Scorer(lambda price: price, PRICE, listwise=False), request) == [
        (INVALID_ARGUMENT, "scorer 'model': the request has no candidates")]


def test_nan_reaches_a_model_that_declares_it():
    inputs = {"price": Floats("price", "items", finite=False)}
    scorer = Scorer(lambda price: np.nan_to_num(price, nan=7), inputs, listwise=False)
    assert score(scorer, *priced([np.nan, 1])) == [[7, 1]]


def test_no_request_is_blamed_for_a_model_that_fails_on_anything(caplog):
    scorer = Scorer(lambda price: [][0], PRICE, listwise=False)
    cause = "scorer 'model': the model raised IndexError: list index out of range"
    assert score(scorer, *priced(1., 2.)) == [(INTERNAL, cause)] * 2
    assert caplog.text.count("Traceback") == 1


def test_a_passing_fault_costs_no_answer():
    faults = [0]
    scorer = Scorer(lambda price: 1 / faults.pop() if faults else price, PRICE, listwise=False)
    assert score(scorer, *priced(1.)) == [[1]]


def test_a_model_may_use_its_outputs_memory_again():
    memory = np.zeros(2, np.float32)
    scorer = Scorer(lambda price: np.positive(price, memory), PRICE, listwise=False, batch_items=2)
    assert score(scorer, *priced([1., 2., 3., 4.])) == [[1, 2, 3, 4]]


def test_scores_keep_their_64_bits_and_wider_ones_are_refused():
    inputs, times = {"at": Floats("at", "items", dtype=np.float64)}, [1.7e9, 1.7e9 + 60, 1e300]
    request = asked([1, 2, 3], {"at": Values(doubles=times)})
    assert score(Scorer(lambda at: at, inputs, listwise=False, batch_items=2), request) == [times]
    with pytest.raises(BadModel, match="up to 64 bits"):
        Scorer(lambda at: at.astype(np.longdouble), inputs, listwise=False).prepare()


def test_a_listwise_model_gets_each_list_whole_and_alone():
    scorer = Scorer(lambda price: price - price.mean(), PRICE, listwise=True, batch_items=4)
    scorer.prepare()
    in_context = asked([1], {}, {"price": [1.]})
    first, second, long, repeated = score(scorer, *priced([1., 3.], [10., 20.], [1.] * 5), in_context)
    assert [first, second] == [[-1, 1], [-5, 5]]
    assert long[0] == INTERNAL and "batch_items is 4" in long[1]
    assert repeated[0] == INVALID_ARGUMENT and "must be given for each item" in repeated[1]


def test_a_call_is_charged_by_the_devices_clock(monkeypatch):
    now = [0.0]
    monkeypatch.setattr(tariff._scorer.time, "perf_counter", lambda: now[0])

    class OnADevice(Scorer):
        def _run(self, arguments):
            now[0] += 5
            return arguments["price"], 0.002

    assert OnADevice(None, PRICE, listwise=True).score(ScoreCall(requests=priced(1., 2.))).took_us == 4000


def test_retries_are_charged_to_the_request_that_caused_them(monkeypatch):
    runs = []
    monkeypatch.setattr(tariff._scorer.time, "perf_counter", lambda: len(runs) / 1e6)
    scorer = Scorer(lambda price: runs.append(1) or np.where(price < 0, np.nan, price), PRICE, listwise=False)
    reply = scorer.score(ScoreCall(requests=priced(-1., *[1.] * 31)))
    assert reply.took_us == len(runs) < 20
    assert [it.took_us for it in reply.responses] == [len(runs) - 1] + [0] * 31


def quantized(price):
    step = price.max() / 127
    return np.round(price / step) * step


SEEN = {"price": Floats("price", "batch", "items"), "seen": Ints("seen", "batch", "length", **LIST, pad=0)}
SOME_SEEN = SEEN | {"seen": Ints("seen", "batch", "length", **LIST, shortest=1, pad=0)}


@pytest.mark.parametrize("model, inputs, cause", [
    (lambda price: price - price.mean(), PRICE, "State listwise=True"),
    (lambda price: np.sort(price), PRICE, "State listwise=True"),
    (lambda price: price + np.arange(len(price)) / 100, PRICE, "State listwise=True"),
    (quantized, PRICE, "State listwise=True"),
    (lambda price: price * np.random.uniform(size=len(price)), PRICE, "from one run to the next"),
    (lambda price, seen: price * TABLE[seen].mean(1)[:, None], SEEN, "ignores padding"),
    (lambda price, seen: price * seen[:, -1:], SEEN, "ignores padding"),
    (lambda price, seen: price * seen[0].sum(), SEEN, "keeps requests apart"),
    (lambda price, seen, real: price * taste(seen, ~real)[:, None], SOME_SEEN | {"real": Mask("seen")},
     "a Mask is true for data"),
    (lambda price, seen: price * seen[seen > 0].max(), SEEN, "shortest lists"),
    (lambda price: np.stack([price, price], 1), PRICE, "returned the shape (11, 2)"),
    (lambda price: price.argsort(), PRICE, "returned int64"),
    (lambda price: (price, price), PRICE, "returned tuple"),
    (lambda price: price * np.nan, PRICE, "NaN"),
    (lambda cost: cost, PRICE, "Given price: float32[11], the model raised TypeError"),
    (lambda price: price[:500], PRICE, "of 4096 items (see `batch_items`)"),
])
def test_a_model_that_belies_its_declaration_is_not_served(model, inputs, cause):
    with pytest.raises(BadModel, match="^scorer 'heavy': ") as caught:
        tariff.Server({"heavy": Scorer(model, inputs, listwise=False)}, "127.0.0.1:0")
    assert cause in str(caught.value)


@pytest.mark.parametrize("sign", [1, -1])
def test_a_listwise_model_may_go_by_the_place_but_may_not_sort(sign):
    for sound in (lambda price: sign * np.arange(len(price), dtype=float), lambda price: price * 0):
        Scorer(sound, PRICE, listwise=True).prepare()
    with pytest.raises(BadModel, match="sorts its scores"):
        Scorer(lambda price: np.sort(price - price.mean())[::sign], PRICE, listwise=True).prepare()


def prepared(model, inputs=PRICE, listwise=False, **options):
    scorer = Scorer(model, inputs, listwise=listwise, **options)
    scorer.prepare()
    return scorer


def hidden(price):
    """Made-up prices are at most 1, so they show no effect of the list."""
    return price - np.maximum(price - 100, 0).mean()


def test_an_effect_of_the_list_that_only_real_values_show_fails_just_their_requests():
    scorer = prepared(hidden)
    for _ in range(2 * FIRST_RUNS):
        first, (code, text), last = score(scorer, *priced([1., 2.], [200., 600.], [3.]))
        assert code == INVALID_ARGUMENT and "State listwise=True" in text
        assert [first, last] == [[1, 2], [3]]


def test_an_effect_that_begins_late_is_found_in_a_sample_and_then_always():
    scorer = prepared(model := counted(hidden))
    model.sizes.clear()
    for _ in range(FIRST_RUNS + RUNS_A_SAMPLE):
        assert score(scorer, *priced([1., 2.])) == [[1, 2]]
    assert model.sizes.count(1) == FIRST_RUNS + 1
    firsts = [score(scorer, *priced([200., 600.]))[0][0] for _ in range(3 * RUNS_A_SAMPLE)]
    assert set(firsts[RUNS_A_SAMPLE - 1:]) == {INVALID_ARGUMENT}


def test_a_listwise_model_that_sorts_only_real_values_fails_each_of_their_requests():
    scorer = prepared(lambda price: np.sort(np.maximum(price, 1)), listwise=True)
    for _ in range(2 * FIRST_RUNS):
        (code, text), tied = score(scorer, *priced([3., 5., 2.], [1., 1.]))
        assert code == INVALID_ARGUMENT and "sorts its scores" in text and tied == [1, 1]


ROWS = {"price": Floats("price", "batch", "items")}


def test_a_listwise_model_that_takes_the_items_first_is_refused_by_made_up_or_real_values():
    with pytest.raises(BadModel, match='only along "batch"'):
        prepared(lambda price: price - price.mean(0) / 2, ROWS, listwise=True)
    scorer = prepared(lambda price: price - np.maximum(price - 100, 0).mean(0), ROWS, listwise=True)
    for _ in range(2 * FIRST_RUNS):
        (code, text), sound = score(scorer, *priced([200., 600.], [2., 1.]))
        assert code == INVALID_ARGUMENT and 'only along "batch"' in text and sound == [2, 1]


@pytest.mark.parametrize("model, shown", [
    (lambda price: price - price.mean(1, keepdims=True), True),
    (lambda price: price - price.mean(), True),
    (lambda price: price, False),
    (lambda price: price[:1], False),
    (lambda price: price - np.maximum(price - 100, 0).mean(), False),
])
def test_a_sound_listwise_model_fails_no_request_and_is_checked_only_until_that_shows(model, shown):
    scorer = prepared(run := counted(model), ROWS, listwise=True)
    run.sizes.clear()
    for prices in np.random.default_rng(0).integers(0, 200, (20, 1, 16)).astype(np.float32):
        assert score(scorer, *priced(prices[0])) == model(prices).tolist()
    assert (len(run.sizes) == 20) == shown


@pytest.mark.parametrize("model, inputs", [
    (lambda price, seen: price * TABLE[seen].mean(1)[:, None], SEEN),
    (lambda price, seen, real: price * taste(seen, ~real)[:, None], SEEN | {"real": Mask("seen")}),
])
def test_a_listwise_model_must_ignore_its_padding_too(model, inputs):
    prepared(lambda price, seen, **_: price * seen.sum(1)[:, None], inputs, listwise=True)
    with pytest.raises(BadModel, match="ignores padding"):
        prepared(model, inputs, listwise=True)


def test_padding_that_only_real_values_show_sends_requests_through_alone():
    scorer = prepared(lambda price, seen: price + (price > 100) * 50 * seen.shape[1], SEEN)
    requests = [asked([1], {"price": [200.]}, {"seen": [1] * length}) for length in (1, 2, 8)]
    outcomes = [score(scorer, *requests) for _ in range(2 * FIRST_RUNS)]
    assert outcomes[8:] == [[[250], [300], [600]]] * (2 * FIRST_RUNS - 8)


def test_rounding_in_a_score_near_zero_fails_no_request():
    scorer = prepared(lambda price: price + 0.004 * (len(price) == 1), rounding=0.05)
    assert score(scorer, *priced([0., 0.])) == [[0, 0]]


def test_room_for_rounding_is_no_room_for_one_request_to_move_another():
    scorer = Scorer(lambda price, seen: price + seen.max() / 5000, SEEN, listwise=False, rounding=0.05)
    with pytest.raises(BadModel, match="keeps requests apart"):
        scorer.prepare()


@pytest.mark.parametrize("declare, cause", [
    (lambda: {"x": Floats("x", "items", "batch")}, "in that order"),
    (lambda: {"x": Floats("x", "item")}, "in that order"),
    (lambda: {"x": Floats(["a", "b"], "items", 3)}, "last dimension of 2"),
    (lambda: {"x": Floats("x", "items", "length")}, "state `longest`"),
    (lambda: {"x": Floats("x", "items", pad=0)}, 'no "length"'),
    (lambda: {"x": Floats("$ids", "items")}, "built-in features are"),
    (lambda: {"x": Floats("x", "items", dtype=int)}, "cannot be int64"),
    (lambda: {"x": Ints("x", "items", below=300, dtype=np.uint8)}, "within uint8"),
    (lambda: {"x": Ints("x", "items", 3, below=[4, 5])}, "one for each column"),
    (lambda: {"x": Floats("x", "batch")}, 'must have "items"'),
    (lambda: PRICE | {"x": Floats("x", "batch", "items")}, "all or none"),
    (lambda: PRICE | {"real": Mask("seen")}, "no input of Floats or Ints"),
    (lambda: SEEN | {"owner": Owner()}, "an Owner is for"),
    (lambda: {"x": "price"}, "must be a Floats"),
])
def test_a_malformed_declaration_says_why(declare, cause):
    with pytest.raises(BadModel, match=cause):
        Scorer(None, declare(), listwise=False)
