"""The clients and the server, with a real fleet between them."""

import asyncio
import importlib.metadata
import shutil
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import grpc
import numpy as np
import pytest
import tariff
from tariff import BadRequest, Floats, Ints, Refused, Scorer
from tariff.v1.ranker_pb2 import DescribeResponse, ScoreCall, ScoreCallResponse

from calls import asked
from example_fleet import ExampleFleet
from harness import BIN, wait_for

POLICY = """
format = 1
deadline_ms = 5000
classes.standard = { lanes = 1 }
regions.local.hosts.standard = 1
scorers = { light = { item_cost_us = 0.1 }, heavy = { item_cost_us = 0.1 } }
depths.quick = { stages = [{ light = 3000 }], quality = 1 }
depths.deep = { stages = [{ light = 3000 }, { heavy = 20 }], quality = 2 }
[products.ads]
scorers.light = { item_cost_us = 0.1 }
depths.only = { stages = [{ light = 10 }] }
[products.recent]
scorers.light = { item_cost_us = 0.1 }
depths.only = { stages = [{ light = 10 }] }
[products.news]
scorers.light = { item_cost_us = 0.1 }
depths.only = { stages = [{ light = 10 }] }
"""
PRICE = {"price": Floats("price", "items")}
CURSED = 666666


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    """`light` scores price times the sum of `seen`, and `heavy` a rating less the list's mean."""
    shared = []

    def light(price, seen, owner):
        shared.append(len(seen))
        time.sleep(0.001)  # A fixed cost, which makes the host share calls.
        if CURSED in price:
            raise KeyError("cursed")
        return price * seen.sum(1)[owner].astype(np.float32)

    seen = Ints("seen", "batch", "length", below=9, longest=9, pad=0)
    inputs = PRICE | {"seen": seen, "owner": tariff.Owner()}
    scorers = {
        "light": Scorer(light, inputs, listwise=False, batch_items=60_000),
        "heavy": Scorer(lambda x: x - x.mean(), {"x": Floats("rating", "items")}, listwise=True),
        "ads/light": Scorer(lambda price: -price, PRICE, listwise=False),
        "recent/light": Scorer(lambda at: at, {"at": Floats("at", "items", dtype=float)}, listwise=False),
    }
    folder = tmp_path_factory.mktemp("shop")
    (folder / "policy.toml").write_text(POLICY)
    with closing(ExampleFleet(folder)) as fleet, tariff.Server(scorers, f"unix:{folder}/ranker") as server:
        fleet.start(folder / "policy.toml")
        fleet.add_host(0, BIN / "tariff-host", "--ranker", server.address)
        with tariff.Client(fleet.gateway, timeout=30) as client:
            wait_for(lambda: answered(client, **FEW), "a first answer")
            yield SimpleNamespace(fleet=fleet, client=client, shared=shared)


FEW = {"ids": [7, 8, 2**64 - 1], "features": {"price": [2., 1., 3.]}, "context": {"seen": [1, 1]}, "value": 0}
BEST = [2**64 - 1, 7, 8]


def answered(client, **request):
    try:
        return client.rank(**request)
    except Refused:
        return None


def test_the_wheel_has_tariffs_version_and_types_and_needs_no_torch():
    version = subprocess.check_output([BIN / "tariff", "--version"], text=True)
    assert importlib.metadata.version("tariff-ranking") in version
    files = {str(it) for it in importlib.metadata.files("tariff-ranking")}
    assert {"tariff/py.typed", "tariff/v1/ranking_pb2.pyi"} <= files
    script = "import sys; sys.modules['torch'] = None; import tariff"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_the_wheel_hides_no_stubs_that_a_caller_has_generated(tmp_path):
    (tmp_path / "tariff/v1").mkdir(parents=True)
    (tmp_path / "tariff/v1/ranking_pb2_grpc.py").write_text("from tariff.v1 import ranking_pb2")
    subprocess.run([sys.executable, "-c", "import tariff.v1.ranking_pb2_grpc"], cwd=tmp_path, check=True)


def test_an_answer_comes_as_arrays(shop):
    answer = shop.client.rank(**FEW)
    assert (answer.items.tolist(), answer.scores.tolist(), answer.depth) == (BEST, [6, 4, 2], "quick")
    assert answer.message.host == "local/standard/0"
    assert shop.client.rank(**FEW, product="ads", answer_items=1).items.tolist() == [8]


@pytest.mark.parametrize("dtype", [np.float16, np.float32, np.float64, ">f4", np.int8, np.uint64])
def test_a_feature_may_be_any_array_of_numbers(shop, dtype):
    price = np.array([[2, 0], [1, 0], [3, 0]], dtype)[:, 0]
    assert shop.client.rank(**FEW | {"features": {"price": price}}).scores.tolist() == [6, 4, 2]


def test_scores_that_would_tie_in_32_bits_rank_by_all_64(shop):
    answer = shop.client.rank([7, 8, 9], {"at": 1.7e9 + np.array([0, 60, 30])}, product="recent")
    assert answer.items.tolist() == [8, 9, 7]


def test_a_long_list_goes_through_both_stages(shop):
    rng = np.random.default_rng(0)
    ids, price, rating = np.arange(3000) + 5, rng.permutation(3000), rng.permutation(3000)
    request = dict(ids=ids, features={"price": price, "rating": rating}, context={"seen": [1]}, value=1e6)
    answer = wait_for(lambda: (it := shop.client.rank(**request)).depth == "deep" and it, "a deep answer")
    kept = np.argsort(-price)[:20]
    best = kept[np.argsort(-rating[kept])][:10]
    assert answer.items.tolist() == ids[best].tolist()
    assert answer.scores == pytest.approx(rating[best] - rating[kept].mean(), abs=0.01)


def test_bad_requests_among_concurrent_ones_fail_alone(shop):
    async def ask(client, number):
        price = {0: np.nan, 1: CURSED}.get(number % 8, number)
        try:
            answer = await client.rank([1], {"price": [price]}, {"seen": [1] * (number % 5)}, value=0)
        except BadRequest as error:
            assert {0: "'price' has nan", 1: "KeyError: 'cursed'"}[number % 8] in str(error)
        else:
            assert answer.scores.tolist() == [price * (number % 5)]

    async def ask_all():
        async with tariff.AsyncClient(shop.fleet.gateway, timeout=30) as client:
            await asyncio.gather(*(ask(client, number) for number in range(64)))

    shop.shared.clear()
    wait_for(lambda: asyncio.run(ask_all()) or max(shop.shared) > 8, "a shared run")


def test_requests_that_a_deeper_scorer_rejects_are_logged_and_cost_no_other_its_depth(shop, caplog):
    lacking = FEW | {"value": 1e6}
    sound = lacking | {"features": {"price": [1, 2, 3], "rating": [1, 2, 3]}}
    logged = "scorer 'heavy': the request lacks the feature 'rating'"
    answer = wait_for(lambda: (it := shop.client.rank(**lacking)) and logged in caplog.text and it, logged)
    assert (answer.depth, answer.items.tolist()) == ("quick", BEST)
    until = time.monotonic() + 1.5  # A scorer that fails is withdrawn after a second.
    while time.monotonic() < until:
        shop.client.rank(**lacking)
    assert shop.client.rank(**sound).depth == "deep"


def test_threads_share_a_client(shop):
    with tariff.Client(shop.fleet.gateway, timeout=30) as client, ThreadPoolExecutor(8) as pool:
        assert list(pool.map(lambda _: client.rank(**FEW).items.tolist(), range(16))) == [BEST] * 16


def test_a_timeout_may_be_infinite(shop):
    assert shop.client.rank(**FEW, timeout=float("inf")).items.tolist() == BEST


def test_outcomes_are_reported(shop):
    receipt = shop.client.rank(**FEW, receipt=True, request_features=np.array([1, 2])).message.receipt
    reported = shop.client.report([(receipt, 0.5), (b"torn", 1)])
    assert (reported.accepted, reported.rejected) == (1, 1)


def test_a_refusal_names_its_reason(shop):
    with pytest.raises(Refused) as caught:
        shop.client.rank(**FEW, product="news", time_left_us=1_000_000)
    assert caught.value.reason == "NO_HOST"


@pytest.mark.parametrize("change, cause", [
    ({"product": "adz"}, "the policy has no product 'adz'"),
    ({"ids": [1, -2, 3]}, "ids must be whole numbers"),
    ({"ids": np.array([1, -2, 3])}, "ids must be whole numbers"),
    ({"ids": np.ones(3)}, "float64 of shape"),
    ({"user_id": -1}, "out of range"),
    ({"ids": None}, "need ids"),
    ({"features": {"price": np.ones((2, 3))}}, "a row for each of 3 ids"),
    ({"features": {"price": [[1], [2, 3], []]}}, "'price' is no array"),
    ({"features": {"price": [1, None, 2]}}, "all numbers or all strings"),
    ({"features": {"price": ["a", "b", "c"]}}, "must be numbers, and is strings"),
    ({"features": {"price": np.ones(3, complex)}}, "is complex128"),
    ({"context": {"seen": np.array([2**63], np.uint64)}}, "too large for an int64"),
    ({"features": {"price": np.ma.masked_equal([1, 0, 2], 0)}}, "'price' has masked values"),
    ({"features": {"price": list(np.ma.masked_equal([[1], [0], [2]], 0))}}, "'price' has masked values"),
    ({"context": {"seen": [5, 2**63 + 1]}}, "9223372036854775809, which is too large for an int64"),
    ({"context": {"seen": [-5, 2**63 + 1]}}, "9223372036854775809, which is too large for an int64"),
    ({"context": {"seen": [np.uint64(5), 2**53 + 1]}}, "'seen' has 9007199254740993, and the model takes"),
    ({"features": {"price": np.ones((3, 100_000), np.float32)}}, "the limit is 1,048,576"),
])
def test_a_malformed_request_raises_its_cause(shop, change, cause):
    with pytest.raises(BadRequest, match=cause):
        shop.client.rank(**FEW | change)


def test_a_dead_or_silent_gateway_is_a_refusal():
    with socket.socket() as port:
        port.bind(("127.0.0.1", 0))
        for cause in ("UNAVAILABLE", "DEADLINE_EXCEEDED"):
            with tariff.Client(f"127.0.0.1:{port.getsockname()[1]}", timeout=0.5) as client:
                with pytest.raises(Refused, match=f"^UNREACHABLE: .*{cause}"):
                    client.rank(**FEW)
            port.listen()


def test_both_clients_use_mutual_tls_and_trust_only_their_own_authority(shop, tmp_path):
    ip, certs = shop.fleet.ip, shop.fleet.folder / "certs"
    address = f"{ip}:7402"
    shop.fleet.spawn("tls", BIN / "tariff", "gateway", "--tls", "--region", "local", "--listen", address,
                     "--coordinators", f"{ip}:7420", "--certs", certs)

    async def ask():
        async with tariff.AsyncClient(address, certs=certs, timeout=30) as client:
            return await client.rank(**FEW)

    with tariff.Client(address, certs=certs, timeout=30) as client:
        assert wait_for(lambda: answered(client, **FEW), "an answer over TLS").items.tolist() == BEST
    assert asyncio.run(ask()).items.tolist() == BEST

    subprocess.run([BIN / "tariff", "certs", tmp_path], check=True, capture_output=True)
    for name in ("client.crt", "client.key"):
        shutil.copy(certs / name, tmp_path)
    for options in ({}, {"certs": tmp_path}, {"certs": certs, "server_name": "coordinator.tariff"}):
        with tariff.Client(address, **options) as client, pytest.raises(Refused, match="^UNREACHABLE"):
            client.rank(**FEW)


def test_a_client_that_cannot_connect_starts_anew_with_its_present_certificates(shop, tmp_path):
    ip, certs = shop.fleet.ip, shop.fleet.folder / "certs"
    shop.fleet.spawn("tls2", BIN / "tariff", "gateway", "--tls", "--region", "local",
                     "--listen", f"{ip}:7403", "--coordinators", f"{ip}:7420", "--certs", certs)
    subprocess.run([BIN / "tariff", "certs", tmp_path], check=True, capture_output=True)
    with tariff.Client(f"{ip}:7403", certs=tmp_path, timeout=30) as client:
        assert not answered(client, **FEW)
        for name in ("ca.crt", "client.crt", "client.key"):
            shutil.copy(certs / name, tmp_path)
        assert wait_for(lambda: answered(client, **FEW), "an answer").items.tolist() == BEST


def test_a_ranker_does_not_take_the_socket_of_one_that_runs(shop):
    scorers = {"model": Scorer(lambda price: price, PRICE, listwise=False)}
    with pytest.raises(RuntimeError, match="another ranker listens"):
        tariff.Server(scorers, f"unix:{shop.fleet.folder.parent}/ranker")
    assert shop.client.rank(**FEW).items.tolist() == BEST


def identity(model, listwise=False, **options):
    call = ScoreCall(requests=[asked([1], {"price": [2.]})]).SerializeToString()
    scorers = {"model": Scorer(model, PRICE, listwise=listwise)}
    with tariff.Server(scorers, "127.0.0.1:0", **options) as it, grpc.insecure_channel(it.address) as channel:
        described = DescribeResponse.FromString(channel.unary_unary("/tariff.v1.Ranker/Describe")(b""))
        reply, = channel.stream_stream("/tariff.v1.Ranker/ScoreStream")(iter([call]))
    assert ScoreCallResponse.FromString(reply).responses[0].identity == described.identity != 0
    return described.identity


def test_only_copies_of_a_ranker_share_an_identity():
    def with_table(last):
        table = np.float32([1] * 999 + [last])
        return lambda price: price * table[0]

    assert identity(with_table(2)) == identity(with_table(2)) != identity(with_table(3))
    assert identity(with_table(2)) != identity(with_table(2), listwise=True)
    assert identity(lambda price: price + 1) != identity(lambda price: price - 1)


@pytest.mark.parametrize("model", [
    lambda price: price * sys.maxsize.bit_length(), lambda price: price if price.size else np.load("weights"),
    lambda price, lock=threading.Lock(): price])
def test_a_ranker_whose_weights_may_be_out_of_sight_is_a_copy_only_by_its_version(model):
    assert identity(model) != identity(model)
    assert identity(model, version="a") == identity(model, version="a") != identity(model, version="b")


def test_a_ranker_listens_only_on_its_own_machine():
    with pytest.raises(ValueError, match="on loopback"):
        tariff.Server({"model": Scorer(lambda price: price, PRICE, listwise=False)}, "0.0.0.0:0")


def test_a_scorers_name_has_no_wildcard():
    scorer = Scorer(lambda price: price, PRICE, listwise=False)
    with pytest.raises(ValueError, match='without "[*]"'):
        tariff.Server({"light": scorer, "*/light": scorer}, "127.0.0.1:0")


def test_calls_that_were_given_up_behind_a_hung_one_never_run():
    seen, mended = [], threading.Event()

    def model(price):
        seen.append(price[0])
        assert price[0] != CURSED or mended.wait(30)
        return price

    def call(price, timeout):
        body = ScoreCall(requests=[asked([1], {"price": [price]})]).SerializeToString()
        return channel.stream_stream("/tariff.v1.Ranker/ScoreStream")(iter([body]), timeout=timeout)

    with tariff.Server({"model": Scorer(model, PRICE, listwise=False)}, "127.0.0.1:0") as server:
        with grpc.insecure_channel(server.address) as channel:
            hung = call(CURSED, 30)
            wait_for(lambda: CURSED in seen)
            assert call(2, 0.2).code() == grpc.StatusCode.DEADLINE_EXCEEDED
            last = call(3, 30)
            time.sleep(0.5)  # for the server to hear of the cancellation
            mended.set()
            assert list(hung) and list(last)
    assert seen[-2:] == [CURSED, 3]


def test_a_lost_device_ends_the_server():
    def model(price):
        if CURSED in price:
            raise tariff.DeviceLost("gone")
        return price

    server = tariff.Server({"model": Scorer(model, PRICE, listwise=False)}, "127.0.0.1:0")
    call = ScoreCall(requests=[asked([1], {"price": [CURSED]})]).SerializeToString()
    with grpc.insecure_channel(server.address) as channel, pytest.raises(grpc.RpcError) as caught:
        list(channel.stream_stream("/tariff.v1.Ranker/ScoreStream")(iter([call])))
    assert caught.value.code() == grpc.StatusCode.UNAVAILABLE
    with pytest.raises(tariff.DeviceLost):
        server.wait()
