"""`tariff-host --models` against a server written from the Open Inference Protocol's specification."""

import importlib
import itertools
import re
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection
from pathlib import Path

import grpc
import numpy as np
import pytest

from harness import BIN, wait_for
from known_bug import known_bug, promise
from model_fleet import ONE_SCORER, TWO_SCORERS, ModelFleet, api  # noqa: F401

LARGEST_BATCH = 100
DECLARED = 'dims = { x = ["items", 2], text = ["items"], output = ["items", 1] }\nlistwise = false'
REQUEST = {"ids": [7, 8, 9], "x": [1.0, 0.0, 3.0, 1.0, 2.0, 5.0], "text": ["abcd", "", "é"]}
SCORES = {7: 2 + 4, 8: 5 + 0, 9: -1 + 2}


@pytest.fixture(scope="module")
def messages(tmp_path_factory):
    stubs = tmp_path_factory.mktemp("inference")
    command = ["protoc", f"-I{Path(__file__).parent}", f"--python_out={stubs}", "inference.proto"]
    subprocess.run(command, check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(stubs)
        yield importlib.import_module("inference_pb2")


def strings_of(raw):
    while raw:
        length, = struct.unpack_from("<I", raw)
        yield raw[4: 4 + length]
        raw = raw[4 + length:]


class Server:
    """Each model scores x @ (2, -1), plus the bytes of a text, and then applies its version's function.

    A call that names no version gets the default, or else the newest. Only `first` answers in raw form.
    """

    def __init__(self, messages, address):
        self.ready = {"first": True, "second": True}
        self._messages, self._address = messages, address
        self.versions = {"3": lambda scores: scores}
        self.lists_versions = True
        self.default = None
        # What a response states, of the version that was asked for and the one that ran.
        self.states = lambda asked, ran: ran
        self.on_call = lambda request, texts, context: None
        self.texts = []
        self.overlapped = False
        self._device = threading.Lock()

    def _find(self, name, version, context):
        if name not in self.ready or version not in ("", *self.versions):
            context.abort(grpc.StatusCode.NOT_FOUND, f"no model {name} of version {version}")

    def _is_ready(self, request, context):
        self._find(request.name, request.version, context)
        return self._messages.ModelReadyResponse(ready=self.ready[request.name])

    def _metadata(self, request, _context):
        listed = list(self.versions) if self.lists_versions else []
        metadata = self._messages.ModelMetadataResponse(name=request.name, versions=listed)
        metadata.inputs.add(name="x", datatype="FP32", shape=[-1, 2])
        metadata.inputs.add(name="text", datatype="BYTES", shape=[-1])
        metadata.outputs.add(name="label", datatype="INT64", shape=[-1])
        metadata.outputs.add(name="y", datatype="FP64", shape=[-1, 1])
        return metadata

    def _infer(self, request, context):
        self._find(request.model_name, request.model_version, context)
        rows = request.inputs[0].shape[0]
        stated = [(it.name, it.datatype, list(it.shape)) for it in request.inputs]
        assert stated == [("x", "FP32", [rows, 2]), ("text", "BYTES", [rows])]
        assert [it.name for it in request.outputs] == ["y"]
        x = np.frombuffer(request.raw_input_contents[0], "<f4")
        texts = [*strings_of(request.raw_input_contents[1])]
        self.on_call(request, texts, context)
        self.overlapped |= self._device.locked()
        with self._device:
            time.sleep(0.001)
        self.texts.append(set(texts))
        if rows > LARGEST_BATCH or b"forbidden" in texts:
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, "too large a batch, or a forbidden word")
        scores = (x.reshape(rows, 2) @ [2.0, -1.0] + [len(text) for text in texts]).astype("<f8")
        version = request.model_version or self.default or max(self.versions)
        scores = self.versions[version](scores)
        response = self._messages.ModelInferResponse(model_name=request.model_name)
        response.model_version = self.states(request.model_version, version)
        output = response.outputs.add(name="y", datatype="FP64", shape=[rows, 1])
        if request.model_name == "first":
            response.raw_output_contents.append(scores.tobytes())
        else:
            output.contents.fp64_contents.extend(scores)
        return response

    def start(self):
        methods = {
            "ModelReady": (self._is_ready, self._messages.ModelRequest),
            "ModelMetadata": (self._metadata, self._messages.ModelRequest),
            "ModelInfer": (self._infer, self._messages.ModelInferRequest),
        }
        handlers = {
            name: grpc.unary_unary_rpc_method_handler(serve, call.FromString, lambda r: r.SerializeToString())
            for name, (serve, call) in methods.items()
        }
        service = grpc.method_handlers_generic_handler("inference.GRPCInferenceService", handlers)
        self._server = grpc.server(ThreadPoolExecutor(8), [service])
        self._server.add_insecure_port(self._address)
        self._server.start()

    def stop(self):
        self._server.stop(0).wait()

    def scorer(self, name, keys=f"batch_items = {LARGEST_BATCH}", declared=DECLARED):
        return f'[scorers.{name}]\nserver = "{self._address}"\n{declared}\n{keys}\n'


@pytest.fixture
def shop(tmp_path, api):  # noqa: F811
    with closing(ModelFleet(tmp_path, api)) as fleet:
        yield fleet


@pytest.fixture
def server(messages, shop):
    started = Server(messages, f"{shop.ip}:8001")
    started.start()
    yield started
    started.stop()


def test_a_host_waits_for_its_server_and_outlives_it(shop, server):
    server.ready["first"] = False
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_log("the model is not ready")
    server.ready["first"] = True
    shop.await_ready()
    assert server.texts and all(texts == {b"0"} for texts in server.texts), "it was not warmed up"
    assert shop.scores(**REQUEST) == SCORES
    assert "a forbidden word" in shop.error([1], x=[0, 0], text=["forbidden"])
    many = shop.scores(range(250), {"text": [""]}, x=list(range(500)), answer_items=250)
    assert many == {item: 2 * item - 1 for item in range(250)}

    server.stop()
    shop.await_log("takes no work")
    assert shop.call(**REQUEST).HasField("refusal")
    server.start()
    wait_for(lambda: shop.call(**REQUEST).HasField("answer"))
    assert [shop.scores(**REQUEST) for _ in range(10)] == [SCORES] * 10


def test_a_host_starts_without_a_model_that_its_server_lacks_and_takes_it_up_later(shop, server):
    del server.ready["second"]
    shop.describe(server.scorer("first") + server.scorer("second"))
    shop.start_with(TWO_SCORERS)
    shop.await_ready()
    assert "NOT_FOUND: no model second" in shop.host_log(0)
    assert shop.rank(**REQUEST).depth == "quick"
    server.ready["second"] = True
    wait_for(lambda: shop.rank(**REQUEST).depth == "deep")


@pytest.mark.parametrize("keys, cause", [
    ('model = "third"', "NOT_FOUND: no model third"), ('version = "4"', "no model first of version 4")])
def test_a_host_waits_for_its_only_model(shop, server, keys, cause):
    shop.describe(server.scorer("first", keys))
    shop.start_with(ONE_SCORER)
    shop.await_log(cause)
    assert not server.texts


@pytest.mark.parametrize("listed", [True, False])
def test_only_a_version_that_has_been_checked_gives_scores(shop, server, listed):
    server.lists_versions = listed
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    seen = set()

    def ask():
        """Its list takes three calls."""
        scores = shop.scores(range(250), {"text": [""], "x": [1, 1]}, answer_items=250)
        seen.add(frozenset(scores.values()))

    server.versions = server.versions | {"4": lambda scores: scores / scores.sum()}
    wait_for(lambda: ask() or "its earlier model stays" in shop.host_log(0))
    ask()
    server.versions = server.versions | {"5": lambda scores: 2 * scores}
    wait_for(lambda: ask() or {2} in seen)
    assert seen == {frozenset({1}), frozenset({2})}


def test_a_server_that_states_no_version_serves_the_one_that_it_chooses(shop, server):
    server.states = lambda asked, ran: ""
    server.versions, server.default = server.versions | {"4": lambda scores: 2 * scores}, "3"
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    assert shop.scores(**REQUEST) == SCORES


def test_a_server_that_repeats_the_requests_version_gives_no_scores_of_an_unchecked_one(shop, server):
    server.states = lambda asked, ran: asked
    server.versions, server.default = server.versions | {"2": lambda scores: -scores}, "3"
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    server.default = "2"
    assert [shop.scores(**REQUEST) for _ in range(3)] == [SCORES] * 3


def test_a_new_version_that_hangs_leaves_the_earlier_one_serving(shop, server):
    server.lists_versions = False
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    checked, mended = threading.Event(), threading.Event()

    def hang(request, texts, _context):
        if not request.model_version:
            texts == [b"0"] and checked.set()
            mended.wait()

    server.on_call = hang
    try:
        wait_for(lambda: shop.call(**REQUEST) and checked.is_set())
        assert shop.scores(**REQUEST) == SCORES
    finally:
        mended.set()


def test_a_server_that_restarts_with_other_weights_is_checked_again(shop, server, messages):
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    assert shop.scores(**REQUEST) == SCORES
    successor = Server(messages, f"{shop.ip}:8001")
    server.stop()
    successor.start()
    try:
        wait_for(lambda: shop.call(**REQUEST).HasField("answer"))
        assert successor.texts[0] == {b"0"}
    finally:
        successor.stop()


@known_bug("nothing shows that a server has changed a model's weights in place")
def test_an_answer_has_one_models_scores_though_its_server_reloads_in_place(shop, server):
    shop.describe(server.scorer("first", 'version = "3"\nbatch_items = 10'))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    factors = itertools.chain([1], itertools.repeat(2))
    server.versions = {"3": lambda scores: next(factors) * scores if scores[0] == 1 else scores}
    answer = shop.call(range(20), {"text": [""], "x": [1, 1]}, answer_items=20).answer
    promise(len(set(answer.scores)) < 2, "it mixes two models")


def start_with_lapses(shop, server, *lapses):
    """Whether each call for REQUEST fails, in turn."""
    shop.describe(server.scorer("first", 'version = "3"\nbatch_items = 100'))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    fails = iter(lapses)
    server.on_call = lambda _, texts, context: (
        b"abcd" in texts and next(fails, False) and context.abort(grpc.StatusCode.INTERNAL, "a lapse"))


def test_a_server_that_fails_at_random_makes_no_request_malformed(shop, server):
    start_with_lapses(shop, server, True, False, *[True] * 5)
    assert [shop.scores(**REQUEST) for _ in range(2)] == [SCORES] * 2


@known_bug("a server that has shown no lapse gives the same errors for a bad value")
def test_a_servers_first_random_faults_make_no_request_malformed(shop, server):
    start_with_lapses(shop, server, *[True] * 4)
    try:
        shop.call(**REQUEST)
    except grpc.RpcError as error:
        promise(error.code() != grpc.StatusCode.INVALID_ARGUMENT, "a sound request is malformed")
        raise


def test_without_second_calls_a_server_gets_each_request_once(shop, server):
    shop.describe(server.scorer("first", "", DECLARED.replace("false", "true") + "\nbatch_items = 100"))
    shop.start_with(ONE_SCORER.replace("0.01", "0.01, one_call = true, second_calls = false"))
    shop.await_ready()
    calls = []
    server.on_call = lambda _, texts, context: (
        b"fails" in texts and (calls.append(texts) or context.abort(grpc.StatusCode.INTERNAL, "a fault")))
    assert shop.call([1], x=[0, 0], text=["fails"]).HasField("refusal")
    assert len(calls) == 1


def test_after_a_stall_the_checked_version_serves_and_a_refused_one_does_not(shop, server):
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    server.versions = server.versions | {"4": lambda scores: scores * np.nan}
    shop.await_log("its earlier model stays")
    stalled = threading.Event()

    def stall(_request, texts, context):
        if b"stall" in texts:
            stalled.set()
            wait_for(lambda: not context.is_active())

    server.on_call = stall
    wait_for(lambda: shop.call([1], x=[0, 0], text=["stall"]) and stalled.is_set())
    shop.await_log("has passed its checks again")
    wait_for(lambda: shop.call(**REQUEST).HasField("answer"))
    assert shop.host_log(0).count("is loaded") == 1


def test_a_refused_version_is_checked_again_only_with_short_runs(shop, server):
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    server.versions = server.versions | {"4": lambda scores: scores * np.nan}
    shop.await_log("its earlier model stays")
    lengths = []
    server.on_call = lambda _, texts, __: lengths.append(len(texts))
    wait_for(lambda: lengths.count(1) > 2)
    assert max(lengths) < LARGEST_BATCH


def test_a_server_that_is_slower_after_a_stall_passes_its_checks(shop, server):
    shop.describe(server.scorer("first", 'version = "3"\nbatch_items = 8'))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    stalled = threading.Event()

    def slower(_request, texts, context):
        if b"stall" in texts:
            stalled.set()
            wait_for(lambda: not context.is_active())
        time.sleep(0.1 * len(texts))

    server.on_call = slower
    wait_for(lambda: shop.call([1], x=[0, 0], text=["stall"]) and stalled.is_set())
    shop.await_log("has passed its checks again")


def test_a_server_that_hangs_in_a_check_delays_no_other_servers_model(shop, server, messages):
    other = Server(messages, f"{shop.ip}:8002")
    calls, mended = [], threading.Event()
    other.on_call = lambda _, __, context: calls.append(context) or mended.wait()
    other.start()
    try:
        shop.describe(server.scorer("first"))
        shop.start_with(TWO_SCORERS)
        shop.await_ready()
        shop.describe(server.scorer("first") + other.scorer("second"))
        wait_for(lambda: calls)
        server.versions = server.versions | {"4": lambda scores: scores}
        shop.await_log("is loaded", 2)
        assert calls[0].is_active(), "the host waited for the other server"
    finally:
        mended.set()
        other.stop()


def test_nor_does_it_keep_a_host_from_starting(shop, server, messages):
    other = Server(messages, f"{shop.ip}:8002")
    calls, mended = [], threading.Event()
    other.on_call = lambda _, __, context: calls.append(context) or mended.wait()
    other.start()
    try:
        shop.describe(server.scorer("first") + other.scorer("second"))
        shop.start_with(TWO_SCORERS)
        shop.await_ready()
        assert calls[0].is_active(), "the host waited for the other server"
    finally:
        mended.set()
        other.stop()


def test_a_host_that_is_paused_in_a_retry_stops_no_other(shop, server):
    shop.describe(server.scorer("first"))
    host = shop.start_with(ONE_SCORER)
    shop.await_ready()
    calls = []

    def pause_at_the_retry(_request, texts, _context):
        calls.extend(text for text in texts if text == b"forbidden")
        if len(calls) == 3:
            host.send_signal(signal.SIGSTOP)

    server.on_call = pause_at_the_retry
    try:
        assert shop.call([1], x=[0, 0], text=["forbidden"]).HasField("refusal") and len(calls) == 3
        shop.add_host(1, BIN / "tariff-host", "--models", shop.models, "--lanes", 2)
        wait_for(lambda: shop.call(**REQUEST).HasField("answer"))
    finally:
        server.on_call = lambda *_: None
        host.send_signal(signal.SIGCONT)


def test_a_server_that_rejects_every_call_makes_no_request_malformed(shop, server):
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    server.on_call = lambda _, __, context: context.abort(grpc.StatusCode.INVALID_ARGUMENT, "not ready yet")
    refusal = shop.call(**REQUEST).refusal
    assert refusal.reason == refusal.RANKER_FAILED


def test_a_value_that_fails_a_servers_whole_batch_is_only_its_own_requests_error(shop, server):
    pair, batch = threading.Barrier(2), [None, None]

    def run_together(_request, texts, context):
        try:
            batch[pair.wait(0.01)] = texts
            pair.wait(1)
            texts = batch[0] + batch[1]
        except threading.BrokenBarrierError:
            pair.reset()
        if b"secret" in texts:
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, "it is secret")

    def ask(turn):
        if turn % 2:
            return shop.scores(**REQUEST) == SCORES
        return "it is secret" in shop.error([1], x=[0, 0], text=["secret"])

    server.on_call = run_together
    shop.describe(server.scorer("first", f"batch_items = {LARGEST_BATCH}\nserver_calls = 2"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    with ThreadPoolExecutor(2) as pool:
        for _ in range(15):
            assert all(pool.map(ask, range(2)))


@known_bug("a machine's hosts prove requests bad one at a time, with four calls each")
def test_a_burst_of_bad_requests_gets_none_refused(shop, server):
    shop.describe(server.scorer("first", f"batch_items = {LARGEST_BATCH}\nserver_calls = 2"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    # One call for each would take under half of the deadline.
    server.on_call = lambda _, texts, __: b"forbidden" in texts and time.sleep(0.1)

    def is_refused(text):
        with suppress(grpc.RpcError):
            return shop.call([1], x=[0, 0], text=[text]).HasField("refusal")

    with ThreadPoolExecutor(16) as pool:
        promise(not any(pool.map(is_refused, ["forbidden"] * 12 + ["sound"] * 4)), "a request was refused")


def test_a_request_that_brings_servers_down_takes_three_at_most(shop, messages):
    taken = set()
    servers = [Server(messages, f"{shop.ip}:{8001 + number}") for number in range(5)]
    for number, own in enumerate(servers):
        def die_on_deadly(_request, texts, context, number=number):
            if b"deadly" in texts:
                taken.add(number)
            if number in taken:
                context.abort(grpc.StatusCode.UNAVAILABLE, "no worker")

        own.on_call = die_on_deadly
        own.start()
        folder = shop.models / str(number) if number else shop.models
        folder.mkdir(exist_ok=True)
        (folder / "models.toml").write_text(own.scorer("first"))
        if number:
            shop.add_host(number, BIN / "tariff-host", "--models", folder, "--lanes", 2)
        else:
            shop.start_with(ONE_SCORER)
    try:
        wait_for(lambda: shop.call(**REQUEST).HasField("answer"))
        assert shop.call([1], x=[0, 0], text=["deadly"]).HasField("refusal")
        assert 1 <= len(taken) <= 3
    finally:
        for own in servers:
            own.stop()


def test_an_optional_model_whose_calls_hang_costs_only_its_depth(shop, server):
    shop.describe(server.scorer("first", f"batch_items = {LARGEST_BATCH}\nserver_calls = 2")
                  + server.scorer("second"))
    shop.start_with(TWO_SCORERS)
    shop.await_ready()
    wait_for(lambda: shop.rank(**REQUEST).depth == "deep")
    mended = threading.Event()
    server.on_call = lambda request, *_: request.model_name == "second" and mended.wait()
    try:
        # Only a request that buys the depth makes a call.
        depths = set()
        wait_for(lambda: depths.add(shop.rank(**REQUEST).depth) or "it gets no work" in shop.host_log(0))
        assert depths == {"quick"}
    finally:
        mended.set()
    wait_for(lambda: shop.rank(**REQUEST).depth == "deep")


def test_a_model_that_is_not_ready_costs_only_its_depth(shop, server):
    shop.describe(server.scorer("first") + server.scorer("second"))
    shop.start_with(TWO_SCORERS)
    shop.await_ready()
    for ready, depth in ((True, "deep"), (False, "quick"), (True, "deep")):
        server.ready["second"] = ready
        answer = wait_for(lambda: (it := shop.rank(**REQUEST)).depth == depth and it)
        assert dict(zip(answer.items, answer.scores)) == SCORES


@pytest.mark.parametrize("keys, cause", [
    ('version = "3"', "too large a batch, or a forbidden word; if it takes fewer, state its batch_items"),
    ('inputs.y = "x"', "has no input 'y', only 'x' [?, 2], 'text' [?]"),
])
def test_a_model_that_does_not_fit_fails_at_the_start(shop, server, keys, cause):
    shop.describe(server.scorer("first", keys))
    assert shop.spawn_host(0, BIN / "tariff-host", "--models", shop.models).wait(timeout=60) != 0
    assert cause in shop.host_log(0)


def test_a_served_model_is_declared_as_a_file_is(shop, server):
    shop.describe(server.scorer("first", declared=""))
    assert shop.spawn_host(0, BIN / "tariff-host", "--models", shop.models).wait(timeout=60) != 0
    lines = 'dims.x = ["?", 2]', 'dims.text = ["?"]', 'dims.output = ["items", 1]', 'listwise = "?"'
    assert all(f"\n{line}" in shop.host_log(0) for line in lines)
    assert not server.texts


BUSY = [(grpc.StatusCode.RESOURCE_EXHAUSTED, "busy"),
        (grpc.StatusCode.UNAVAILABLE, "Exceeds maximum queue size")]


@pytest.mark.parametrize("code, text", BUSY)
def test_a_busy_server_loads_and_makes_no_request_malformed(shop, server, code, text):
    """It takes only made-up items, and of those every other call."""
    turns = itertools.cycle([True, False])
    server.on_call = lambda _, texts, context: (b"abcd" in texts or next(turns)) and context.abort(code, text)
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    assert all(shop.call(**REQUEST).HasField("refusal") for _ in range(5))
    server.on_call = lambda *_: None
    wait_for(lambda: shop.call(**REQUEST).HasField("answer"))


@pytest.mark.parametrize("code, text", [*BUSY, (grpc.StatusCode.UNAVAILABLE, "shedding")])
def test_a_host_does_not_repeat_a_call_that_its_server_turns_away(shop, server, code, text):
    shop.describe(server.scorer("first", f'batch_items = {LARGEST_BATCH}\nversion = "3"'))
    shop.start_with(ONE_SCORER, "--http", f"{shop.ip}:7440")
    shop.await_ready()

    def hosts_calls():
        with closing(HTTPConnection(shop.ip, 7440, timeout=10)) as connection:
            connection.request("GET", "/metrics")
            return int(re.search(rb"\ntariff_host_calls_total\S* (\d+)", connection.getresponse().read())[1])

    # Each lane has a connection once it has made a call.
    assert [shop.scores(**REQUEST) for _ in range(20)] == [SCORES] * 20
    calls, before = [], hosts_calls()
    server.on_call = lambda _, texts, call: b"abcd" in texts and (calls.append(1) or call.abort(code, text))
    assert shop.call(**REQUEST).HasField("refusal")
    assert 0 < len(calls) <= hosts_calls() - before


def test_a_call_that_is_too_large_for_its_server_is_its_requests_error(shop, server):
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    assert "larger than max" in shop.error(range(50), {"text": ["a" * 100_000], "x": [1, 1]})


def test_lanes_take_turns_at_a_server(shop, server):
    shop.describe(server.scorer("first"))
    shop.start_with(ONE_SCORER)
    shop.await_ready()
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(lambda _: shop.scores(**REQUEST), range(100))) == [SCORES] * 100
    assert not server.overlapped


def test_each_product_gets_its_own_models_and_length_of_answer(shop, server):
    server.ready["second"] = True
    ads = server.scorer("first", f'model = "second"\nbatch_items = {LARGEST_BATCH}')
    shop.describe(server.scorer("first") + "[products.ads]\nanswer_items = 1\n"
                  + ads.replace("[scorers.", "[products.ads.scorers."))
    products = "".join(f"[products.{name}]{ONE_SCORER}" for name in ("ads", "feed", "search"))
    shop.start_with(products, "--product", "feed")
    shop.await_ready()
    assert shop.scores(**REQUEST, product="feed") == SCORES
    assert list(shop.rank(**REQUEST, product="ads").items) == [max(SCORES, key=SCORES.get)]
    refusal = shop.call(**REQUEST, product="search").refusal
    assert refusal.reason == refusal.NO_HOST

    server.ready["second"] = False
    wait_for(lambda: shop.call(**REQUEST, product="ads").refusal.reason == refusal.NO_HOST)
    assert shop.scores(**REQUEST, product="feed") == SCORES
    server.ready["second"] = True
    wait_for(lambda: shop.call(**REQUEST, product="ads").HasField("answer"))
